package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/** Running totals, by peer shard and currency, of the fees that sweeps moved in one direction. No history record has them. */
public final class FeeFlows {
    private final Map<Integer, Map<String, Long>> totalsByShard = new TreeMap<>();

    public void addAmount(int peerShard, String currency, long amount) {
        totalsByShard.computeIfAbsent(peerShard, _ -> new TreeMap<>()).merge(currency, amount, Long::sum);
    }

    public Map<String, Long> copyTotals(int peerShard) {
        return new TreeMap<>(totalsByShard.getOrDefault(peerShard, Map.of()));
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(totalsByShard.entrySet(), (entry, target) -> {
            target.writeVarLong(entry.getKey());
            target.writeMap(entry.getValue(), (total, totals) -> totals.writeVarLong(total));
        });
    }

    public void restore(ByteReader reader) {
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            totalsByShard.put(reader.readVarInt(), new TreeMap<>(reader.readMap(ByteReader::readVarLong)));
        }
    }
}
