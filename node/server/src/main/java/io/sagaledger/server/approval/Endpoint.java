package io.sagaledger.server.approval;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.Future;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.transport.BackgroundResolver;
import io.sagaledger.transport.EventLoops;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.function.Consumer;

/** The connections to one participant's approval URL. All methods run on the poster's event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure reaches the post's result, at the latest as a timeout.
final class Endpoint extends AbstractChannelPoolHandler {
    static final int MAX_RESPONSE_BYTES = 2 << 20;

    private static final String SIGNATURE_HEADER = "Sagaledger-Signature";
    private static final int MAX_CONNECTIONS = 128;
    private static final int MAX_WAITING_POSTS = 1024;
    /** Below the keep-alive timeout of common servers, so that a post rarely races with the server's close. */
    private static final int IDLE_TIMEOUT_SECONDS = 4;

    private final URI url;
    private final boolean secure;
    private final InetSocketAddress address;
    private final SslContext sslContext;
    private final FixedChannelPool pool;

    Endpoint(URI url, EventLoop eventLoop, SslContext sslContext) {
        this.url = url;
        this.sslContext = sslContext;
        secure = HttpScheme.HTTPS.name().contentEqualsIgnoreCase(url.getScheme());
        int defaultPort = (secure ? HttpScheme.HTTPS : HttpScheme.HTTP).port();
        String host = url.getHost().replace("[", "").replace("]", "");
        address = InetSocketAddress.createUnresolved(host, url.getPort() < 0 ? defaultPort : url.getPort());
        Bootstrap bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(EventLoops.getSocketChannelType())
                .resolver(BackgroundResolver.INSTANCE)
                .remoteAddress(address);
        pool = new FixedChannelPool(bootstrap, this, MAX_CONNECTIONS, MAX_WAITING_POSTS);
    }

    URI getUrl() {
        return url;
    }

    String getHost() {
        return address.getHostString();
    }

    @Override
    public void channelCreated(Channel channel) {
        if (secure) {
            channel.pipeline()
                    .addLast(sslContext.newHandler(channel.alloc(), address.getHostString(), address.getPort()));
        }
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                        new HttpClientCodec(),
                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                        new EndpointConnection());
    }

    void sendPost(ApprovalPost post) {
        runOnSuccess(pool.acquire(), post, channel -> {
            post.result().whenComplete((_, failure) -> releaseChannel(channel, failure == null));
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            if (tls == null) {
                writeRequest(channel, post);
            } else {
                // A write during the TLS handshake would be buffered past its lease check.
                runOnSuccess(tls.handshakeFuture(), post, _ -> writeRequest(channel, post));
            }
        });
    }

    private static void runOnSuccess(Future<Channel> step, ApprovalPost post, Consumer<Channel> nextStep) {
        step.addListener(_ -> {
            if (step.isSuccess()) {
                nextStep.accept(step.getNow());
            } else {
                post.recordFailure(step.cause().toString());
            }
        });
    }

    private void releaseChannel(Channel channel, boolean reusable) {
        if (!reusable) {
            channel.close();
        }
        pool.release(channel);
    }

    private void writeRequest(Channel channel, ApprovalPost post) {
        if (post.result().isDone() || !channel.isActive()) {
            post.recordFailure("the connection closed before the request");
            return;
        }
        FullHttpRequest request = createRequest(post.batch());
        if (System.nanoTime() >= post.batch().leaseExpiryNanos()) {
            post.recordFailure("the lease expired before the request was written");
            return;
        }
        channel.pipeline().get(EndpointConnection.class).expectResponse(post);
        channel.writeAndFlush(request, channel.voidPromise());
    }

    private FullHttpRequest createRequest(ApprovalBatch batch) {
        byte[] body = ApprovalCodec.encodeBody(batch);
        String path = url.getRawPath().isEmpty() ? "/" : url.getRawPath();
        String target = url.getRawQuery() == null ? path : path + "?" + url.getRawQuery();
        FullHttpRequest request =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, target, Unpooled.wrappedBuffer(body));
        String signature = ApprovalCodec.signBody(
                batch.participant().signingSecret(), Instant.now().getEpochSecond(), body);
        request.headers()
                .set(HttpHeaderNames.HOST, url.getPort() < 0 ? url.getHost() : url.getHost() + ":" + url.getPort())
                .set(HttpHeaderNames.CONTENT_TYPE, "application/x-ndjson")
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                .set(SIGNATURE_HEADER, signature);
        return request;
    }
}
