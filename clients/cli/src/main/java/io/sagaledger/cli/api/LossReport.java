package io.sagaledger.cli.api;

import io.sagaledger.client.Audit;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** The part of an audit that says what recoveries without all sites have lost. */
final class LossReport {
    private LossReport() {}

    static String formatLosses(Audit audit, Audit.Losses losses) {
        String text =
                "Recoveries without all sites. A write in these times was lost if the recovery was forced or a replica was set aside:\n"
                        + formatGaps(losses.gaps());
        if (!losses.transfers().isEmpty()) {
            Table table = new Table("TRANSFER", "MISSING", "PAYER", "PAYEE", "AMOUNT", "CURRENCY", "TIME");
            losses.transfers()
                    .forEach(loss -> table.addRow(
                            loss.id(),
                            loss.missing(),
                            Objects.toString(loss.payer(), "-"),
                            loss.payee(),
                            loss.amount(),
                            loss.currency(),
                            loss.time()));
            text += "\n\n" + table.formatRows();
        }
        text += "\n\nTransfers that lost one side: %d, of which %d are listed (only with --deep)."
                .formatted(losses.count(), losses.transfers().size());
        if (audit.conservesMoney()) {
            return text;
        }
        boolean explained = audit.currencies().entrySet().stream()
                .allMatch(currency -> currency.getValue().computeDifference()
                        == -losses.missingAmounts().getOrDefault(currency.getKey(), 0L));
        return text
                + (explained
                        ? " The losses explain the whole difference."
                        : " The losses do not explain the difference.");
    }

    static String formatListing(List<Audit.LostTransfer> losses) {
        Table table = new Table(
                "TRANSFER",
                "MISSING",
                "PAYER",
                "PAYER_PARTICIPANT",
                "PAYEE",
                "PAYEE_PARTICIPANT",
                "AMOUNT",
                "CURRENCY",
                "TIME");
        losses.forEach(loss -> table.addRow(
                loss.id(),
                loss.missing(),
                Objects.toString(loss.payer(), "-"),
                Objects.toString(loss.payerParticipant(), "-"),
                loss.payee(),
                Objects.toString(loss.payeeParticipant(), "-"),
                loss.amount(),
                loss.currency(),
                loss.time()));
        return table.formatRows();
    }

    /** Merges overlapping gaps, because one outage leaves a slightly different one in each shard. */
    private static String formatGaps(List<Audit.Gap> gaps) {
        Table table = new Table("FROM", "UNTIL", "SHARDS");
        List<Audit.Gap> sorted = gaps.stream()
                .sorted(Comparator.comparing(gap -> Instant.parse(gap.start())))
                .toList();
        for (int index = 0; index < sorted.size(); ) {
            String start = sorted.get(index).start();
            Instant end = Instant.parse(start);
            Set<Integer> shards = new TreeSet<>();
            for (;
                    index < sorted.size()
                            && !Instant.parse(sorted.get(index).start()).isAfter(end);
                    index++) {
                Instant gapEnd = Instant.parse(sorted.get(index).end());
                end = gapEnd.isAfter(end) ? gapEnd : end;
                shards.add(sorted.get(index).shard());
            }
            table.addRow(start, end, shards);
        }
        return table.formatRows();
    }
}
