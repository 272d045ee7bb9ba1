package io.sagaledger.replica;

import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Sharding;

/** A request of the test application, which has one shard and no keys. */
public interface SingleShardRequest extends MachineRequest {
    @Override
    default Idempotency getIdempotency() {
        return Idempotency.NATURAL;
    }

    @Override
    default int getShard(Sharding sharding) {
        return 0;
    }
}
