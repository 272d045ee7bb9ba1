package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Settings;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;

/** An immutable set of participant ids. Ids are consecutive until a generation starts, and pseudorandom afterwards, so only the former are bits. */
final class ParticipantIdSet {
    private final BitSet consecutiveIds;

    /** Sorted. */
    private final int[] recoveredIds;

    private ParticipantIdSet(BitSet consecutiveIds, int[] recoveredIds) {
        this.consecutiveIds = consecutiveIds;
        this.recoveredIds = recoveredIds;
    }

    static ParticipantIdSet of(Collection<Integer> ids) {
        var consecutiveIds = new BitSet();
        ids.stream().filter(id -> id < Settings.FIRST_RECOVERED_VERSION).forEach(consecutiveIds::set);
        return new ParticipantIdSet(
                consecutiveIds,
                ids.stream()
                        .mapToInt(Integer::intValue)
                        .filter(id -> id >= Settings.FIRST_RECOVERED_VERSION)
                        .sorted()
                        .toArray());
    }

    boolean containsId(int id) {
        return id >= 0 && (consecutiveIds.get(id) || Arrays.binarySearch(recoveredIds, id) >= 0);
    }

    /**
     * Writes a bit set, or else a list between the bytes 1 and 0. No bit set ends with 0. A node of release 0.5.0 takes the list for a bit set with
     * the operator's id, and so returns every event, of which the gateway passes each only to its parties.
     */
    void writeTo(ByteWriter writer) {
        if (recoveredIds.length == 0) {
            writer.writeBytes(consecutiveIds.toByteArray());
            return;
        }
        var list = new ByteWriter();
        list.writeByte(1);
        list.writeBytes(consecutiveIds.toByteArray());
        list.writeVarLong(recoveredIds.length);
        Arrays.stream(recoveredIds).forEach(list::writeInt);
        list.writeByte(0);
        writer.writeBytes(list.toByteArray());
    }

    static ParticipantIdSet readFrom(ByteReader reader) {
        byte[] bytes = reader.readBytes();
        if (bytes.length == 0 || bytes[bytes.length - 1] != 0) {
            return new ParticipantIdSet(BitSet.valueOf(bytes), new int[0]);
        }
        var list = new ByteReader(bytes);
        list.skipBytes(1);
        BitSet consecutiveIds = BitSet.valueOf(list.readBytes());
        int[] recoveredIds = new int[list.readCount()];
        Arrays.setAll(recoveredIds, _ -> list.readInt());
        return new ParticipantIdSet(consecutiveIds, recoveredIds);
    }
}
