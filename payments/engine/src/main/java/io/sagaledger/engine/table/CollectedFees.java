package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import java.util.Map;
import java.util.TreeMap;

/** The fees that this shard's sweeps have received from fee accounts and have yet to credit. */
public final class CollectedFees {
    private final MachineContext context;
    private final Map<String, Long> amountsByCurrency = new TreeMap<>();

    public CollectedFees(MachineContext context) {
        this.context = context;
    }

    public long getAmount(String currency) {
        return amountsByCurrency.getOrDefault(currency, 0L);
    }

    public Map<String, Long> copyAmounts() {
        return new TreeMap<>(amountsByCurrency);
    }

    public void addAmount(String currency, long delta) {
        long amount = getAmount(currency) + delta;
        amountsByCurrency.compute(currency, (_, _) -> amount == 0 ? null : amount);
        context.getStateHash().add(currency.hashCode(), amount);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeMap(amountsByCurrency, (amount, target) -> target.writeVarLong(amount));
    }

    public void restore(ByteReader reader) {
        amountsByCurrency.putAll(reader.readMap(ByteReader::readVarLong));
    }
}
