package io.sagaledger.server.approval;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.resolver.AddressResolver;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.sagaledger.gateway.http.BoundedHeadersFactory;
import io.sagaledger.relay.Post;
import io.sagaledger.transport.EventLoops;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The connections to one participant's approval URL. All methods run on one event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure reaches the post's result, at the latest as a timeout.
final class Endpoint {
    static final int MAX_RESPONSE_BYTES = 2 << 20;

    private static final String SIGNATURE_HEADER = "Sagaledger-Signature";
    private static final int MAX_HEADER_BYTES = 32 << 10;
    /** Below the keep-alive timeout of common servers, so that a post rarely races with the server's close. */
    private static final int IDLE_TIMEOUT_SECONDS = 4;

    private static final int CONNECT_TIMEOUT_MILLIS = 800;
    /** An endpoint that does not read must not keep a descriptor for which another waits. */
    private static final int CLOSE_TIMEOUT_MILLIS = 10;
    /** The buffers of HTTP. */
    private static final int CONNECTION_BYTES = 4 << 10;

    private static final int TLS_ENGINE_BYTES = 48 << 10;
    /** A request body exists in plain text and encrypted. */
    private static final int BODY_COPY_COUNT = 2;

    private static final AttributeKey<Origin> ORIGIN = AttributeKey.valueOf(Endpoint.class, "origin");

    private record Origin(InetSocketAddress address, long poolGeneration) {}

    /** The only failure that says nothing against the connection. */
    private static final class LinesExpiredException extends PostFailedException {
        LinesExpiredException() {
            super(Post.Status.UNAVAILABLE, "the lines expired before the request was written");
        }
    }

    private final URI url;
    private final boolean secure;
    private final InetSocketAddress address;
    private final SslContext sslContext;
    private final InstantSource clock;
    private final EventLoop eventLoop;
    private final Bootstrap bootstrap;
    private final ConnectionBudget budget;
    /** The most recently used one is last, so that the others close as idle when the load falls. */
    private final ArrayDeque<Channel> idleChannels = new ArrayDeque<>();

    private final AddressSelector addresses;
    private final ReadPacer pacer = new ReadPacer();
    /** Connections of earlier generations are not reused. */
    private long poolGeneration;

    Endpoint(
            URI url,
            EventLoop eventLoop,
            SslContext sslContext,
            AddressResolver<InetSocketAddress> resolver,
            ConnectionBudget budget,
            InstantSource clock) {
        this.clock = clock;
        this.eventLoop = eventLoop;
        this.budget = budget;
        this.url = url;
        this.sslContext = sslContext;
        secure = HttpScheme.HTTPS.name().contentEqualsIgnoreCase(url.getScheme());
        int defaultPort = (secure ? HttpScheme.HTTPS : HttpScheme.HTTP).port();
        String host = url.getHost().replace("[", "").replace("]", "");
        address = InetSocketAddress.createUnresolved(host, url.getPort() < 0 ? defaultPort : url.getPort());
        bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(EventLoops.getSocketChannelType())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        addHandlers(channel);
                    }
                });
        addresses = new AddressSelector(() -> lookUpAddresses(resolver));
    }

    URI getUrl() {
        return url;
    }

    String getHost() {
        return address.getHostString();
    }

    private void addHandlers(Channel channel) {
        channel.pipeline().addLast(pacer);
        if (secure) {
            SslHandler tls = sslContext.newHandler(channel.alloc(), address.getHostString(), address.getPort());
            tls.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
            channel.pipeline().addLast(tls);
        }
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                        new HttpClientCodec(
                                new HttpDecoderConfig()
                                        .setMaxHeaderSize(MAX_HEADER_BYTES)
                                        .setHeadersFactory(new BoundedHeadersFactory())
                                        .setTrailersFactory(new BoundedHeadersFactory()),
                                HttpClientCodec.DEFAULT_PARSE_HTTP_AFTER_CONNECT_REQUEST,
                                HttpClientCodec.DEFAULT_FAIL_ON_MISSING_RESPONSE),
                        new EndpointConnection(pacer));
    }

    void sendPost(ApprovalPost post) {
        Future<?> lookup = addresses.refreshAddresses();
        if (addresses.hasAddress()) {
            acquireConnection(post);
        } else {
            runOnSuccess(lookup, post, _ -> acquireConnection(post));
        }
    }

    /** The resolver needs a socket too. */
    private Future<List<InetSocketAddress>> lookUpAddresses(AddressResolver<InetSocketAddress> resolver) {
        Promise<List<InetSocketAddress>> result = eventLoop.newPromise();
        result.addListener(_ -> budget.releaseDescriptor());
        budget.acquireDescriptor(eventLoop, () -> resolver.resolveAll(address, result));
        return result;
    }

    private void acquireConnection(ApprovalPost post) {
        // This ends just before the owners repeat the lines, so that those use a new connection and the next address.
        long suspicionNanos = System.nanoTime() + post.request().repeatDelayNanos() * 9 / 10;
        while (!idleChannels.isEmpty() && !post.request().isProbe()) {
            Channel channel = idleChannels.removeLast();
            if (budget.removeIdleChannel(channel)
                    && channel.isActive()
                    && channel.attr(ORIGIN).get().poolGeneration() == poolGeneration) {
                useConnection(channel, post, suspicionNanos);
                return;
            }
            channel.close();
        }
        budget.acquireDescriptor(eventLoop, () -> openConnection(post, suspicionNanos));
    }

    private void openConnection(ApprovalPost post, long suspicionNanos) {
        if (post.result().isDone()) {
            budget.releaseDescriptor();
            return;
        }
        InetSocketAddress target = addresses.getPreferredAddress();
        ChannelFuture connected =
                bootstrap.attr(ORIGIN, new Origin(target, poolGeneration)).connect(target);
        Channel channel = connected.channel();
        connected.addListener(_ -> {
            if (connected.isSuccess()) {
                channel.closeFuture().addListener(_ -> removeConnection(channel));
                useConnection(channel, post, suspicionNanos);
            } else {
                // Netty closes the socket after this listener, so the next connection waits for a later task.
                eventLoop.execute(budget::releaseDescriptor);
                addresses.recordFailure(target);
                post.recordUnreachable(connected.cause().toString());
            }
        });
    }

    private void removeConnection(Channel channel) {
        idleChannels.remove(channel);
        budget.removeIdleChannel(channel);
        budget.releaseDescriptor();
    }

    /** The cause of one silent connection, such as a dead host or a firewall's restart, usually affects the whole pool. */
    private void suspectConnection(Origin origin) {
        addresses.recordFailure(origin.address());
        poolGeneration = Math.max(poolGeneration, origin.poolGeneration() + 1);
    }

    private void useConnection(Channel channel, ApprovalPost post, long suspicionNanos) {
        Origin origin = channel.attr(ORIGIN).get();
        Future<?> timer = eventLoop.schedule(
                () -> suspectConnection(origin), suspicionNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        post.result().whenComplete((_, failure) -> {
            timer.cancel(false);
            releaseChannel(channel, failure == null || failure instanceof LinesExpiredException);
        });
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls == null) {
            writeRequest(channel, post);
        } else {
            // A write during the TLS handshake would be buffered past its deadline.
            runOnSuccess(tls.handshakeFuture(), post, _ -> writeRequest(channel, post));
        }
    }

    private static <T> void runOnSuccess(Future<T> step, ApprovalPost post, Consumer<T> nextStep) {
        step.addListener(_ -> {
            if (step.isSuccess()) {
                nextStep.accept(step.getNow());
            } else {
                post.recordUnreachable(step.cause().toString());
            }
        });
    }

    private void releaseChannel(Channel channel, boolean reusable) {
        if (!reusable) {
            addresses.recordFailure(channel.attr(ORIGIN).get().address());
            channel.close();
        } else if (channel.isActive() && budget.tryAddIdleChannel(channel)) {
            idleChannels.add(channel);
        } else {
            channel.close();
        }
    }

    private void writeRequest(Channel channel, ApprovalPost post) {
        if (post.result().isDone() || !channel.isActive()) {
            post.recordUnavailable("the connection closed before the request");
            return;
        }
        if (post.request().isProbe()) {
            post.result().complete(Map.of());
            return;
        }
        long bodyBytes = post.request().body().capacity();
        if (!post.memory()
                .tryReserve(CONNECTION_BYTES + (secure ? TLS_ENGINE_BYTES : 0) + BODY_COPY_COUNT * bodyBytes)) {
            post.recordUnavailable(ApprovalPost.NO_MEMORY_REASON);
            return;
        }
        FullHttpRequest request = createRequest(post.request());
        if (System.nanoTime() >= post.request().writeDeadlineNanos()) {
            // The connection has just worked, so the repeated post can use it.
            channel.attr(ORIGIN).set(new Origin(channel.attr(ORIGIN).get().address(), poolGeneration));
            post.result().completeExceptionally(new LinesExpiredException());
            return;
        }
        channel.pipeline().get(EndpointConnection.class).expectResponse(post);
        channel.writeAndFlush(request, channel.voidPromise());
    }

    private FullHttpRequest createRequest(Post post) {
        ByteBuf body = Unpooled.wrappedBuffer(post.body());
        String path = url.getRawPath().isEmpty() ? "/" : url.getRawPath();
        String target = url.getRawQuery() == null ? path : path + "?" + url.getRawQuery();
        FullHttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, target, body);
        String signature = ApprovalCodec.signBody(
                post.participant().listSigningSecrets(), clock.instant().getEpochSecond(), body);
        request.headers()
                .set(HttpHeaderNames.HOST, url.getPort() < 0 ? url.getHost() : url.getHost() + ":" + url.getPort())
                .set(HttpHeaderNames.CONTENT_TYPE, "application/x-ndjson")
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
                .set(SIGNATURE_HEADER, signature);
        return request;
    }
}
