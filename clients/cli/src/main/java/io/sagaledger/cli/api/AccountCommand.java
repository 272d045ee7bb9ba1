package io.sagaledger.cli.api;

import io.sagaledger.client.Account;
import io.sagaledger.client.NewAccount;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code account} commands. */
@Command(name = "account", description = "Create, read and change accounts.")
public final class AccountCommand {
    static final class LimitOptions {
        @Option(
                names = "--per-transfer",
                paramLabel = "MINOR_UNITS",
                description = "The per-transfer limit. Default: none.")
        private @Nullable Long perTransfer;

        @Option(names = "--daily", paramLabel = "MINOR_UNITS", description = "The daily limit. Default: none.")
        private @Nullable Long daily;

        Account.Limits toLimits() {
            return new Account.Limits(perTransfer, daily);
        }
    }

    static final class VersionOption {
        @Option(
                names = "--if-version",
                paramLabel = "VERSION",
                description = "Refuse unless the account has this version.")
        private @Nullable Long expected;
    }

    @Command(name = "create", description = "Create an account.")
    int createAccount(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "ID") long id,
            @Option(names = "--currency", paramLabel = "CODE", required = true) String currency,
            @Option(names = "--participant", paramLabel = "NAME") @Nullable String participant,
            @Option(names = "--opening-balance", paramLabel = "MINOR_UNITS") long openingBalance,
            @Mixin LimitOptions limits)
            throws IOException {
        return api.runAccount(client ->
                client.createAccount(new NewAccount(id, currency, participant, openingBalance, limits.toLimits())));
    }

    @Command(name = "get", description = "Read one account, or several at one consistent cut.")
    int getAccounts(@Mixin ApiInvocation api, @Parameters(paramLabel = "ID", arity = "1..*") List<Long> ids)
            throws IOException {
        return ids.size() == 1
                ? api.runAccount(client -> client.getAccount(ids.getFirst()))
                : api.runOperation(client -> client.getAccounts(ids), ResultTables::formatAccounts, _ -> true);
    }

    @Command(name = "list", description = "List the caller's accounts, or all for the operator.")
    int listAccounts(
            @Mixin ApiInvocation api,
            @Option(names = "--participant", paramLabel = "NAME") @Nullable String participant,
            @Option(names = "--limit", paramLabel = "COUNT", defaultValue = "100") int limit,
            @Option(names = "--cursor", paramLabel = "CURSOR") @Nullable String cursor)
            throws IOException {
        return api.runOperation(
                client -> client.listAccounts(participant, limit, cursor), ResultTables::formatAccountPage, _ -> true);
    }

    @Command(name = "set-status", description = "Set the caller's status of an account: open, frozen or closed.")
    int setStatus(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "ID") long id,
            @Parameters(paramLabel = "STATUS") Account.Status status,
            @Mixin VersionOption version,
            @Mixin KeyOption key)
            throws IOException {
        return api.runAccount(client -> version.expected == null
                ? key.applyTo(client).setAccountStatus(id, status)
                : key.applyTo(client).setAccountStatus(id, status, version.expected));
    }

    @Command(name = "set-limits", description = "Replace the caller's limits on an account.")
    int setLimits(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "ID") long id,
            @Mixin LimitOptions limits,
            @Mixin VersionOption version,
            @Mixin KeyOption key)
            throws IOException {
        return api.runAccount(client -> version.expected == null
                ? key.applyTo(client).setAccountLimits(id, limits.toLimits())
                : key.applyTo(client).setAccountLimits(id, limits.toLimits(), version.expected));
    }

    @Command(name = "deposit", description = "Issue money to an account.")
    int depositMoney(@Mixin ApiInvocation api, @Parameters(paramLabel = "ID") long id, @Mixin KeyedAmount money)
            throws IOException {
        return api.runTransfer(client -> client.deposit(id, money.getOrGenerateKey(), money.getAmount()));
    }

    @Command(name = "withdraw", description = "Withdraw money from an account.")
    int withdrawMoney(@Mixin ApiInvocation api, @Parameters(paramLabel = "ID") long id, @Mixin KeyedAmount money)
            throws IOException {
        return api.runTransfer(client -> client.withdraw(id, money.getOrGenerateKey(), money.getAmount()));
    }

    @Command(name = "entries", description = "List an account's entries, newest first.")
    int listEntries(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "ID") long id,
            @Mixin TimeRangeOptions range,
            @Option(names = "--limit", paramLabel = "COUNT", defaultValue = "20") int limit,
            @Option(names = "--cursor", paramLabel = "CURSOR") @Nullable String cursor)
            throws IOException {
        return api.runOperation(
                client -> client.listEntries(id, range.toRange(), limit, cursor),
                ResultTables::formatEntries,
                _ -> true);
    }
}
