package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.Account;
import io.sagaledger.client.AccountPage;
import io.sagaledger.client.SagaledgerClient;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs {@code export}, and reads its files with DuckDB. */
public record ExportFiles(Path clusterDirectory, Path outputDirectory) {
    public int runExport(String fileName, String... options) {
        return Main.executeCommand(Stream.concat(
                        Stream.of(
                                "export",
                                "--cluster=" + clusterDirectory,
                                "--output=" + outputDirectory.resolve(fileName)),
                        Stream.of(options))
                .toArray(String[]::new));
    }

    /** Returns the file as a table of an SQL query. */
    public String exportTable(String fileName, String... options) {
        assertThat(runExport(fileName, options)).isZero();
        return "'" + outputDirectory.resolve(fileName) + "'";
    }

    /** Returns each row with its values separated by {@code |}. */
    public static List<String> queryRows(String query) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (var connection = DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
                var statement = connection.createStatement();
                var result = statement.executeQuery(query)) {
            while (result.next()) {
                List<String> values = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    values.add(result.getString(column));
                }
                rows.add(String.join("|", values));
            }
        }
        return rows;
    }

    /** Checks that each type of export alone gives the live balances of the accounts of {@code participant}, or of all if that is null. */
    public void assertReconciled(SagaledgerClient client, String participant) throws SQLException {
        List<Account> accounts = new ArrayList<>();
        String cursor = null;
        do {
            AccountPage page = client.listAccounts(participant, 1_000, cursor).join();
            page.accounts().stream().filter(account -> account.sequence() > 0).forEach(accounts::add);
            cursor = page.nextCursor();
        } while (cursor != null);
        List<String> expected = accounts.stream()
                .map(account ->
                        "%d|%d|%d|%d".formatted(account.id(), account.sequence(), account.balance(), account.held()))
                .toList();
        Function<String, String> export = type -> participant == null
                ? exportTable(type + ".parquet", "--type=" + type)
                : exportTable(type + ".parquet", "--type=" + type, "--participant=" + participant);

        assertThat(queryRows("SELECT account, sequence, balance, held FROM " + export.apply("balances")))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(queryRows("""
                SELECT account, count(*),
                  sum(CASE WHEN type IN ('hold', 'withdrawal') THEN -amount WHEN type = 'settle' THEN 0 ELSE amount END),
                  sum(CASE WHEN type = 'hold' THEN amount WHEN type IN ('release', 'settle') THEN -amount ELSE 0 END)
                FROM %s GROUP BY account""".formatted(export.apply("entries")))).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(queryRows("""
                SELECT account, sum(change) FROM (
                  SELECT payee AS account, captured_amount AS change FROM %1$s
                  UNION ALL SELECT payer, -captured_amount - fee FROM %1$s) GROUP BY account""".formatted(export.apply("transfers"))))
                .containsAll(accounts.stream()
                        .map(account -> account.id() + "|" + (account.balance() + account.held()))
                        .toList());
    }
}
