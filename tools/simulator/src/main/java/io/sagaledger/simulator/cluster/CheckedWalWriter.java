package io.sagaledger.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.sagaledger.consensus.WalWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Tells the {@link ReplicationChecker} which entry payloads a node has synced. */
final class CheckedWalWriter implements WalWriter {
    private final WalWriter wal;
    private final ReplicationChecker checker;
    private final int site;
    private final Map<Long, List<byte[]>> unsyncedPayloadsByPosition;
    private final ArrayDeque<Long> unsyncedPositions = new ArrayDeque<>();

    CheckedWalWriter(WalWriter wal, ReplicationChecker checker, SimulatedNode node) {
        this.wal = wal;
        this.checker = checker;
        site = node.getSite();
        unsyncedPayloadsByPosition = checker.getUnsyncedPayloads(node);
    }

    void onSynced(long position) {
        while (!unsyncedPositions.isEmpty() && unsyncedPositions.element() <= position) {
            checker.recordSyncedPayload(
                    site,
                    requireNonNull(unsyncedPayloadsByPosition.get(unsyncedPositions.remove()))
                            .removeLast());
        }
    }

    /** Replay syncs the records that an earlier process wrote just before its crash. */
    void onReplayed(long position, byte[] record) {
        for (byte[] payload : unsyncedPayloadsByPosition.getOrDefault(position, List.of())) {
            if (payload.length <= record.length
                    && Arrays.equals(
                            payload, 0, payload.length, record, record.length - payload.length, record.length)) {
                checker.recordSyncedPayload(site, payload);
            }
        }
    }

    @Override
    public long appendRecord(byte[] header, byte[] payload) {
        long position = wal.appendRecord(header, payload);
        unsyncedPositions.add(position);
        unsyncedPayloadsByPosition
                .computeIfAbsent(position, _ -> new ArrayList<>())
                .add(payload);
        return position;
    }

    @Override
    public void requestSync() {
        wal.requestSync();
    }

    @Override
    public void releaseBefore(long position) {
        wal.releaseBefore(position);
    }
}
