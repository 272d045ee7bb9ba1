package io.sagaledger.gateway;

import io.netty.handler.ssl.SslContext;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.AliasHasher;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one node's gateway.
 *
 * @param shardCount the number of account shards, without the control shard
 * @param operatorTokenHash the result of {@link Tokens#hashToken} for the operator's token
 * @param sslContext supplies the context of each new connection, or is null for cleartext; build contexts with
 *     {@link Gateway#APPLICATION_PROTOCOLS} to offer HTTP/2
 * @param memoryBudget the node's budget, which bounds connections, request bodies and unread results
 */
public record GatewayConfig(
        InetSocketAddress address,
        int node,
        int shardCount,
        HistoryOrigin historyOrigin,
        AliasHasher aliasHasher,
        String operatorTokenHash,
        @Nullable Supplier<SslContext> sslContext,
        GatewayLimits limits,
        MemoryBudget memoryBudget) {}
