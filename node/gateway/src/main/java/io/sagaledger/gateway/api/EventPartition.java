package io.sagaledger.gateway.api;

import io.sagaledger.gateway.json.Fields;
import io.sagaledger.model.api.Field;
import java.util.stream.IntStream;

/** The shards whose number equals {@code index} modulo {@code count}. All transfers of one payer are in one partition. */
record EventPartition(int index, int count) {
    static final EventPartition ALL = new EventPartition(0, 1);

    static EventPartition parseFields(Fields fields) {
        if (!fields.hasValue(Field.PARTITION) && !fields.hasValue(Field.PARTITION_COUNT)) {
            return ALL;
        }
        int count = (int) fields.getInteger(Field.PARTITION_COUNT, 1, fields.getShardCount());
        return new EventPartition((int) fields.getInteger(Field.PARTITION, 0, count - 1), count);
    }

    boolean containsShard(int shard) {
        return shard % count == index;
    }

    boolean containsPartition(EventPartition other) {
        return other.count % count == 0 && containsShard(other.index);
    }

    int[] listShards(int shardCount) {
        return IntStream.iterate(index, shard -> shard < shardCount, shard -> shard + count)
                .toArray();
    }
}
