package io.sagaledger.engine.reconciliation;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.LevelRules;
import io.sagaledger.engine.history.HeldClaim;
import io.sagaledger.engine.table.CreditWatermarks;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.engine.table.SequenceRange;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.settings.SettingsCache;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard's description of one window for a peer, and also that peer's findings, from which it has removed the credits that it knows.
 *
 * @param sentFees by currency, all fees that the describing shard has sent to the peer's sweeps
 * @param settings present in a report for the control shard, which may have lost changes
 * @param lostSequences in a description, those of the ids that the describing shard has lost
 * @param missingLegIds in findings, the ids of the {@link MissingLegs} records for those sequences
 * @param groupNumbersByCreditId in a description, the group numbers that the entries of {@code credits} store
 * @param claims in a description, those of the peer that the describing shard's transfers hold; in findings, those that were lost
 */
record PeerReport(
        long startMillis,
        long endMillis,
        List<Loss> credits,
        Map<String, Long> sentFees,
        @Nullable Settings settings,
        GroupCommits groupCommits,
        List<SequenceRange> lostSequences,
        List<TransferId> missingLegIds,
        Map<TransferId, Long> groupNumbersByCreditId,
        List<HeldClaim> claims) {
    static PeerReport readFrom(ByteReader reader, LevelRules rules) {
        return new PeerReport(
                rules.repairsLosses() ? reader.readVarLong() : 0,
                reader.readVarLong(),
                reader.readList(rules.repairsLosses() ? Loss::readFrom : Loss::readLevel2),
                reader.readMap(ByteReader::readVarLong),
                reader.readNullable(SettingsCache.SHARED::readSettings),
                rules.hasTransferGroups() ? GroupCommits.readFrom(reader) : GroupCommits.NONE,
                reader.hasRemaining() ? reader.readList(SequenceRange::readFrom) : List.of(),
                reader.hasRemaining() ? reader.readList(TransferId::readFrom) : List.of(),
                reader.hasRemaining() ? readGroupNumbers(reader) : Map.of(),
                reader.hasRemaining() ? reader.readList(HeldClaim::readFrom) : List.of());
    }

    private static Map<TransferId, Long> readGroupNumbers(ByteReader reader) {
        Map<TransferId, Long> groupNumbers = new LinkedHashMap<>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            groupNumbers.put(TransferId.readFrom(reader), reader.readVarLong());
        }
        return groupNumbers;
    }

    /** Keeps only what does not depend on the window. */
    PeerReport toEmptyWindow() {
        return new PeerReport(
                0, 0, List.of(), sentFees, null, GroupCommits.NONE, List.of(), List.of(), Map.of(), List.of());
    }

    boolean isLostSequence(long sequence) {
        return lostSequences.stream().anyMatch(range -> range.containsSequence(sequence));
    }

    /** Returns the description for an account shard, which starts with the last irrevocable credit from that shard. */
    byte[] toDescription(CreditWatermarks.Watermark lastCredit) {
        ByteWriter writer = new ByteWriter();
        lastCredit.writeTo(writer);
        writeTo(writer);
        return writer.toByteArray();
    }

    byte[] toBytes() {
        ByteWriter writer = new ByteWriter();
        writeTo(writer);
        return writer.toByteArray();
    }

    private void writeTo(ByteWriter writer) {
        writer.writeVarLong(startMillis);
        writer.writeVarLong(endMillis);
        writer.writeList(credits, Loss::writeTo);
        writer.writeMap(sentFees, (total, target) -> target.writeVarLong(total));
        writer.writeNullable(settings, Settings::writeTo);
        groupCommits.writeTo(writer);
        // The remaining components are empty before level 4, whose reports end here.
        boolean writesGroupNumbers = !groupNumbersByCreditId.isEmpty() || !claims.isEmpty();
        if (!lostSequences.isEmpty() || !missingLegIds.isEmpty() || writesGroupNumbers) {
            writer.writeList(lostSequences, SequenceRange::writeTo);
            writer.writeList(missingLegIds, TransferId::writeTo);
        }
        if (writesGroupNumbers) {
            writer.writeList(groupNumbersByCreditId.entrySet(), (entry, target) -> {
                entry.getKey().writeTo(target);
                target.writeVarLong(entry.getValue());
            });
        }
        if (!claims.isEmpty()) {
            writer.writeList(claims, HeldClaim::writeTo);
        }
    }
}
