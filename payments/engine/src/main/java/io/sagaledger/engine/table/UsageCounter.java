package io.sagaledger.engine.table;

import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.procedures.IntLongProcedure;

/** An amount that each participant uses on one shard, with its total. It follows from the tables, so no snapshot has it. */
public final class UsageCounter {
    private final IntLongHashMap amountsByParticipantId = new IntLongHashMap();
    private long total;

    public void add(int participantId, long delta) {
        amountsByParticipantId.addTo(participantId, delta);
        total += delta;
    }

    public long get(int participantId) {
        return amountsByParticipantId.get(participantId);
    }

    public long getTotal() {
        return total;
    }

    public void forEachAmount(IntLongProcedure action) {
        amountsByParticipantId.forEach(action);
    }
}
