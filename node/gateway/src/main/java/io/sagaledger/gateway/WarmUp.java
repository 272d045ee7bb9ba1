package io.sagaledger.gateway;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.sagaledger.gateway.operation.GatewayContext;
import io.sagaledger.gateway.operation.GatewayMetrics;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.Tokens;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.UUID;

/**
 * Passes a batch through a separate gateway that has no socket and no ledger, so that the JVM loads and compiles that code before the
 * first client arrives. A node that rejoins a busy cluster gets its whole share of the traffic at once.
 */
final class WarmUp {
    /** Reaches the first compiler tier. The optimizing compiler would specialize the code for the samples. */
    static final int CHUNK_COUNT = 500;

    private static final String LINES = """
            {"op":"create_transfer","key":"%1$s","payer":1234567,"payee":7654321,"amount":100}
            {"op":"get_transfer","payer":1234567,"key":"%1$s"}
            {"op":"get_account","id":1234567}
            """.formatted(new UUID(1, 2));

    private WarmUp() {}

    /** Returns the metrics of the separate gateway. */
    static GatewayMetrics runBatch() {
        String token = Tokens.generateSecret();
        var config = new GatewayConfig(
                new InetSocketAddress(0),
                0,
                1,
                new HistoryOrigin("warm-up", null),
                new AliasHasher(0),
                Tokens.hashToken(token),
                null,
                GatewayLimits.DEFAULT,
                MemoryPlan.createFromJvmLimits(1).getRequestBudget());
        var channel = new EmbeddedChannel();
        ChannelGroup connections = new DefaultChannelGroup(channel.eventLoop());
        GatewayContext context = GatewayContext.create(config, new WarmUpBackend(), connections::size);
        channel.pipeline().addLast(Gateway.createInitializer(context, connections, List.of(channel.eventLoop())));
        sendText(
                channel,
                "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\nAuthorization: Bearer "
                        + token + "\r\n\r\n");
        String chunk = Integer.toHexString(LINES.length()) + "\r\n" + LINES + "\r\n";
        for (int index = 0; index < CHUNK_COUNT; index++) {
            sendText(channel, chunk);
        }
        channel.finishAndReleaseAll();
        return context.metrics();
    }

    private static void sendText(EmbeddedChannel channel, String text) {
        channel.writeInbound(ByteBufUtil.writeAscii(channel.alloc(), text));
        channel.runPendingTasks();
        channel.releaseOutbound();
    }
}
