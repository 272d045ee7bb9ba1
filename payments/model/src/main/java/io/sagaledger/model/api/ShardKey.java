package io.sagaledger.model.api;

import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.replica.machine.Sharding;

/** What selects the shard of a request. */
public enum ShardKey {
    ACCOUNT(Request.ForAccount.class),
    TRANSFER(Request.ForTransfer.class),
    EXPLICIT(Request.ForShard.class),
    PARTICIPANT(Request.ForParticipant.class),
    ALIAS(Request.ForAlias.class),
    TRANSACTION(Request.ForTransaction.class),
    /** The control shard, which holds the settings. */
    CONTROL(Request.class),
    /** Several shards at a consistent cut. The worker of the control shard coordinates them. */
    CUT(Request.CutQuery.class);

    private final Class<? extends Request> requiredType;

    ShardKey(Class<? extends Request> requiredType) {
        this.requiredType = requiredType;
    }

    boolean supportsType(Class<? extends Request> type) {
        return requiredType.isAssignableFrom(type);
    }

    public int getShard(Request request, Sharding sharding) {
        return switch (this) {
            case ACCOUNT -> sharding.getShard(((Request.ForAccount) request).account());
            case TRANSFER -> ((Request.ForTransfer) request).id().shard();
            case EXPLICIT -> ((Request.ForShard) request).shard();
            case PARTICIPANT -> NetDebitCap.getPoolShard(((Request.ForParticipant) request).name(), sharding);
            case ALIAS -> ((Request.ForAlias) request).alias().getShard(sharding);
            case TRANSACTION ->
                TransactionIds.getClaimShard(((Request.ForTransaction) request).transactionId(), sharding);
            case CONTROL, CUT -> sharding.getControlShard();
        };
    }
}
