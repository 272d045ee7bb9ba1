package io.sagaledger.engine.cap;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.cursors.LongCursor;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Response;

/** Sums by cap id. Reading those of one participant takes one lookup per currency, however many participants there are. */
final class CapAmounts {
    private final LongLongHashMap amountsByCapId = new LongLongHashMap();
    private final LongHashSet currencyNumbers = new LongHashSet();

    void addAmount(long capId, long delta) {
        int previousSize = amountsByCapId.size();
        amountsByCapId.addTo(capId, delta);
        if (amountsByCapId.size() != previousSize) {
            currencyNumbers.add(NetDebitCap.getCurrencyNumber(capId));
        }
    }

    long getAmount(long capId) {
        return amountsByCapId.get(capId);
    }

    /** The order differs between replicas. {@code participantId} may be {@link Response.Positions#ALL_PARTICIPANTS}. */
    void forEachAmount(int participantId, LongLongProcedure action) {
        if (participantId == Response.Positions.ALL_PARTICIPANTS) {
            amountsByCapId.forEach(action);
            return;
        }
        for (LongCursor currencyNumber : currencyNumbers) {
            long capId = NetDebitCap.toId(participantId, currencyNumber.value);
            if (amountsByCapId.containsKey(capId)) {
                action.apply(capId, amountsByCapId.get(capId));
            }
        }
    }
}
