package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.util.ReferenceCountUtil;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.OperatorRole;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Tokens;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the memory of responses that an HTTP/2 client requests and never reads. */
class UnreadResponseTest extends GatewayTestBase {
    private static final long CAPACITY_BYTES = 8 << 20;
    private static final String METRICS_TOKEN = "metrics-token";

    @BeforeEach
    void useSmallBudget() throws IOException {
        var token = new OperatorTokens.Token("name", OperatorRole.METRICS, Tokens.hashToken(METRICS_TOKEN), false);
        backend.localSettings = FakeBackend.INITIAL_SETTINGS
                .withVersion(2)
                .withOperatorTokens(OperatorTokens.INITIAL.withToken(10, token));
        memoryBudget = new MemoryBudget(CAPACITY_BYTES);
        restartGateway(GatewayLimits.DEFAULT, null);
    }

    @Test
    void unreadMetricsLeaveRoomForBanksAndAdmins() throws Exception {
        sendUnreadRequests(METRICS_TOKEN, "/metrics", 3_000);

        assertThat(memoryBudget.getReservedBytes()).isLessThan(CAPACITY_BYTES * 3 / 4);
        assertThat(sendRequest(FakeBackend.PAYER_TOKEN, "POST /v1/transfers", TRANSFER_BODY)
                        .status())
                .isEqualTo(200);
        assertThat(sendAsOperator("GET /v1/accounts/1", "").status()).isEqualTo(200);
    }

    @Test
    void refusesReadsWhoseResponsesExceedTheirEstimateAndTheCallersShare() throws Exception {
        sendUnreadRequests(FakeBackend.OPERATOR_TOKEN, "/large", 100);

        assertThat(memoryBudget.getReservedBytes(0)).isLessThanOrEqualTo(CAPACITY_BYTES / 2);
    }

    @Test
    void abbreviatesALongUnknownFieldInItsError() throws Exception {
        Reply reply = sendRequest(FakeBackend.PAYER_TOKEN, "POST /v1/transfers", "{'" + "x".repeat(11_000) + "':1}");

        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.body().toString()).hasSizeLessThan(1_000);
    }

    /** Returns when every request has its response head. No body arrives, because the flow-control window is 0. */
    private void sendUnreadRequests(String token, String path, int requestCount) throws InterruptedException {
        Channel connection = new Bootstrap()
                .group(eventLoops)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        Http2FrameCodecBuilder.forClient()
                                                .initialSettings(new Http2Settings().initialWindowSize(0))
                                                .encoderEnforceMaxConcurrentStreams(true)
                                                .gracefulShutdownTimeoutMillis(0)
                                                .build(),
                                        new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
                    }
                })
                .connect(gateway.getAddress())
                .sync()
                .channel();
        var remainingHeads = new CountDownLatch(requestCount);
        for (int index = 0; index < requestCount; index++) {
            var headers = new DefaultHttp2Headers()
                    .method("GET")
                    .scheme("http")
                    .path(path)
                    .authority("localhost");
            new Http2StreamChannelBootstrap(connection)
                    .handler(new ChannelInboundHandlerAdapter() {
                        @Override
                        public void channelRead(ChannelHandlerContext context, Object frame) {
                            if (frame instanceof Http2HeadersFrame) {
                                remainingHeads.countDown();
                            }
                            ReferenceCountUtil.release(frame);
                        }
                    })
                    .open()
                    .sync()
                    .getNow()
                    .writeAndFlush(new DefaultHttp2HeadersFrame(headers.add("authorization", "Bearer " + token), true))
                    .sync();
        }
        remainingHeads.await();
    }
}
