package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** Which shards have answered a remote step that several shards execute. A lost request is sent again only to the others. */
public final class PartialReplies {
    private final Map<Long, BitSet> shardsBySequence = new TreeMap<>();

    public void recordReply(long sagaSequence, int shard, boolean last) {
        if (!last) {
            shardsBySequence.computeIfAbsent(sagaSequence, _ -> new BitSet()).set(shard);
        } else if (!shardsBySequence.isEmpty()) {
            shardsBySequence.remove(sagaSequence);
        }
    }

    public boolean hasReplied(long sagaSequence, int shard) {
        BitSet shards = shardsBySequence.get(sagaSequence);
        return shards != null && shards.get(shard);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(shardsBySequence.entrySet(), (entry, target) -> {
            target.writeVarLong(entry.getKey());
            target.writeBytes(entry.getValue().toByteArray());
        });
    }

    public void restore(ByteReader reader) {
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            shardsBySequence.put(reader.readVarLong(), BitSet.valueOf(reader.readBytes()));
        }
    }
}
