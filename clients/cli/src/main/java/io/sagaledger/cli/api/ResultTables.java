package io.sagaledger.cli.api;

import io.sagaledger.client.Account;
import io.sagaledger.client.AccountPage;
import io.sagaledger.client.Audit;
import io.sagaledger.client.ClusterStatus;
import io.sagaledger.client.EntryPage;
import io.sagaledger.client.HoldPage;
import io.sagaledger.client.KeyMatchPage;
import io.sagaledger.client.RecallPage;
import io.sagaledger.client.Transfer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats API results for a terminal. */
public final class ResultTables {
    private ResultTables() {}

    static String formatAccounts(List<Account> accounts) {
        Table table = new Table("ID", "CURRENCY", "STATUS", "BALANCE", "HELD");
        accounts.forEach(account ->
                table.addRow(account.id(), account.currency(), account.status(), account.balance(), account.held()));
        return table.formatRows();
    }

    static String formatAccountPage(AccountPage page) {
        Table table = new Table("ID", "CURRENCY", "STATUS", "BALANCE", "HELD", "DAILY USED", "PARTICIPANT", "VERSION");
        for (Account account : page.accounts()) {
            table.addRow(
                    account.id(),
                    account.currency(),
                    account.status(),
                    account.balance(),
                    account.held(),
                    account.dailyUsed(),
                    account.participant(),
                    account.version());
        }
        return formatPage(table, page.nextCursor());
    }

    static String formatAccount(Account account) {
        String summary = formatAccountPage(new AccountPage(List.of(account), null));
        if (account.operatorControls() == null && account.participantControls() == null) {
            return summary;
        }
        Table controls = new Table("SET BY", "STATUS", "PER TRANSFER", "DAILY");
        addControls(controls, "operator", account.operatorControls());
        addControls(controls, "participant", account.participantControls());
        return summary + "\n\n" + controls.formatRows();
    }

    private static void addControls(Table table, String party, Account.@Nullable Controls controls) {
        if (controls != null) {
            Account.Limits limits = Objects.requireNonNullElse(controls.limits(), new Account.Limits(null, null));
            table.addRow(party, controls.status(), limits.perTransfer(), limits.daily());
        }
    }

    static String formatEntries(EntryPage page) {
        Table table = new Table(
                "SEQUENCE",
                "TIME",
                "TYPE",
                "AMOUNT",
                "BALANCE",
                "HELD",
                "TRANSFER",
                "COUNTERPARTY",
                "FEE",
                "REFERENCE");
        page.entries()
                .forEach(entry -> table.addRow(
                        entry.sequence(),
                        entry.time(),
                        entry.type(),
                        entry.amount(),
                        entry.balance(),
                        entry.held(),
                        entry.transferId(),
                        entry.counterparty(),
                        entry.fee(),
                        entry.reference()));
        return formatPage(table, page.nextCursor()) + (page.truncated() ? "\nOlder entries were deleted." : "");
    }

    static String formatKeyMatches(KeyMatchPage page) {
        Table table = new Table("ACCOUNT", "TRANSFER");
        page.matches().forEach(match -> table.addRow(match.account(), match.transferId()));
        return formatPage(table, page.nextCursor());
    }

    static String formatRecalls(RecallPage page) {
        Table table =
                new Table("ID", "ORIGINAL", "REQUESTER", "REASON CODE", "PAYER", "AMOUNT", "CURRENCY", "DEADLINE");
        page.recalls()
                .forEach(recall -> table.addRow(
                        recall.id(),
                        recall.refundOf(),
                        recall.payeeParticipant(),
                        recall.reasonCode(),
                        recall.payer(),
                        recall.amount(),
                        recall.currency(),
                        recall.deadline()));
        return formatPage(table, page.nextCursor());
    }

    static String formatHolds(HoldPage page) {
        Table table = new Table("ID", "KEY", "STATE", "PAYER", "PAYEE", "AMOUNT", "CURRENCY", "DEADLINE");
        page.holds()
                .forEach(hold -> table.addRow(
                        hold.id(),
                        hold.key(),
                        hold.state(),
                        hold.payer(),
                        hold.payee(),
                        hold.amount(),
                        hold.currency(),
                        hold.deadline()));
        return formatPage(table, page.nextCursor());
    }

    static String formatPage(Table table, @Nullable String nextCursor) {
        return table.formatRows() + (nextCursor == null ? "" : "\nMore: --cursor=" + nextCursor);
    }

    public static String formatTransfer(Transfer transfer) {
        Table summary =
                new Table("ID", "KEY", "STATE", "REASON", "PAYER", "PAYEE", "AMOUNT", "CAPTURED", "FEE", "CURRENCY");
        summary.addRow(
                transfer.id(),
                transfer.key(),
                transfer.state(),
                transfer.reason(),
                transfer.payer(),
                transfer.payee(),
                transfer.amount(),
                transfer.capturedAmount(),
                transfer.fee(),
                transfer.currency());
        Table steps = new Table("STEP", "SITE", "EPOCH", "TIME");
        transfer.steps().forEach(step -> steps.addRow(step.name(), step.site(), step.epoch(), step.time()));
        return summary.formatRows() + "\n\n" + formatOptionalFields(transfer) + steps.formatRows();
    }

    private static String formatOptionalFields(Transfer transfer) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("transaction_id", transfer.transactionId());
        fields.put("payer_participant", transfer.payerParticipant());
        fields.put("payee_participant", transfer.payeeParticipant());
        fields.put("payer_alias_hash", transfer.payerAliasHash());
        fields.put("payee_alias_hash", transfer.payeeAliasHash());
        fields.put("reason_code", transfer.reasonCode());
        fields.put("refunded_amount", Objects.equals(transfer.refundedAmount(), 0L) ? null : transfer.refundedAmount());
        fields.put("refund_of", transfer.refundOf());
        fields.put("window", transfer.window());
        fields.put("voidable", transfer.voidable() ? "true" : null);
        fields.put("reference", transfer.reference());
        transfer.metadata().forEach((key, value) -> fields.put("metadata." + key, value));
        fields.values().removeIf(Objects::isNull);
        Table table = new Table("FIELD", "VALUE");
        fields.forEach((name, value) -> table.addRow(name, value));
        return fields.isEmpty() ? "" : table.formatRows() + "\n\n";
    }

    public static String formatAudit(Audit audit) {
        Table table = new Table("CURRENCY", "ISSUED", "BALANCES", "OPEN HOLDS", "DIFFERENCE");
        audit.currencies()
                .forEach((currency, totals) -> table.addRow(
                        currency, totals.issued(), totals.balances(), totals.openHolds(), totals.computeDifference()));
        return table.formatRows() + "\nSagas in flight: " + audit.inFlight()
                + (audit.losses() == null ? "" : "\n\n" + LossReport.formatLosses(audit, audit.losses()));
    }

    public static String formatSites(ClusterStatus status) {
        Table table = new Table("SITE", "REACHABLE", "OWNED SHARDS", "SAGAS IN FLIGHT", "UNREACHABLE NODES");
        for (ClusterStatus.Site site : status.sites()) {
            long inFlight = status.shards().stream()
                    .filter(shard -> site.id().equals(shard.owner()))
                    .mapToLong(ClusterStatus.Shard::inFlight)
                    .sum();
            String unreachable = status.nodes().stream()
                    .filter(node -> node.site().equals(site.id()) && !node.reachable())
                    .map(ClusterStatus.Node::id)
                    .collect(Collectors.joining(" "));
            table.addRow(site.id(), site.reachable(), site.ownedShards(), inFlight, unreachable);
        }
        return table.formatRows()
                + "\nAs seen by %s, which has %s quorum.".formatted(status.node(), status.hasQuorum() ? "a" : "no");
    }

    static String formatShards(ClusterStatus status) {
        Table table = new Table("SHARD", "OWNER", "EPOCH", "LEASE", "LAG", "RECOVERING", "IN FLIGHT");
        status.shards()
                .forEach(shard -> table.addRow(
                        shard.id(),
                        shard.owner(),
                        shard.epoch(),
                        shard.lease(),
                        shard.lag(),
                        shard.recovering(),
                        shard.inFlight()));
        return table.formatRows();
    }
}
