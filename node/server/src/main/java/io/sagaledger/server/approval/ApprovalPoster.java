package io.sagaledger.server.approval;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.resolver.AddressResolverGroup;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.relay.EndpointId;
import io.sagaledger.relay.Post;
import io.sagaledger.transport.EventLoops;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the relay's posts from several event loops. Each endpoint has its own connections, so a slow one delays no other. */
@SuppressWarnings("FutureReturnValueIgnored") // The caller handles the result that these callbacks observe.
public final class ApprovalPoster implements AutoCloseable {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
    public static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

    private static final Logger LOG = LoggerFactory.getLogger(ApprovalPoster.class);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A wakeup costs as much as a small response. */
    private static final long POLL_INTERVAL_NANOS = 2_000_000;

    private final EventLoopGroup group = EventLoops.createGroup("approval", THREAD_COUNT, () -> POLL_INTERVAL_NANOS);
    private final List<EventLoop> eventLoops =
            Stream.generate(group::next).limit(THREAD_COUNT).toList();
    private final SslContext sslContext;
    private final Duration timeout;
    private final AddressResolverGroup<InetSocketAddress> resolvers;
    private final MemoryBudget memoryBudget;
    private final ConnectionBudget connections;
    private final InstantSource clock;
    private final Predicate<String> hostFilter;

    // Only the event loop of a participant uses its entries.
    private final Map<EndpointId, Endpoint> endpoints = new ConcurrentHashMap<>();
    private final Map<String, Long> nextWarningNanosByParticipant = new ConcurrentHashMap<>();

    /**
     * Starts the event loops.
     *
     * @param sslContext for https URLs
     * @param timeout covers a whole post, including its wait for a connection
     * @param hostFilter a post to a host that it rejects fails without a connection attempt
     * @param maxConnectionCount of all endpoints together, including idle connections
     * @param clock gives the time in signatures
     */
    public ApprovalPoster(
            SslContext sslContext,
            Duration timeout,
            Predicate<String> hostFilter,
            AddressResolverGroup<InetSocketAddress> resolvers,
            MemoryBudget memoryBudget,
            int maxConnectionCount,
            InstantSource clock) {
        this.sslContext = sslContext;
        this.timeout = timeout;
        this.hostFilter = hostFilter;
        this.resolvers = resolvers;
        this.memoryBudget = memoryBudget;
        this.clock = clock;
        connections = new ConnectionBudget(maxConnectionCount);
    }

    /** Sends {@code request} unless its deadline passes first. Thread-safe; the result completes within the timeout. */
    CompletableFuture<Map<TransferId, ApprovalBatch.Answer>> sendPost(Post request) {
        int participantId = request.participant().id();
        // An endpoint has its own share, because its participant's may be full of requests that wait for these posts.
        var post = new ApprovalPost(request, new CompletableFuture<>(), memoryBudget.createReservation(~participantId));
        EventLoop eventLoop = eventLoops.get(participantId % THREAD_COUNT);
        eventLoop.execute(() -> startPost(post, eventLoop));
        return post.result();
    }

    /** Converts the completion of {@link #sendPost}. */
    static Post.Result toResult(@Nullable Map<TransferId, ApprovalBatch.Answer> answers, @Nullable Throwable failure) {
        return answers != null
                ? new Post.Result(Post.Status.ANSWERED, answers)
                : new Post.Result(
                        failure instanceof PostFailedException known ? known.getStatus() : Post.Status.REFUSED,
                        Map.of());
    }

    public int getConnectionCount() {
        return connections.getUsedCount();
    }

    @Override
    public void close() {
        EventLoops.shutDownGroup(group);
    }

    private void startPost(ApprovalPost post, EventLoop eventLoop) {
        Settings.Participant participant = post.request().participant();
        long timeoutMillis = timeout.toMillis();
        Future<?> timer = eventLoop.schedule(
                () -> post.recordFailure("no response within " + timeoutMillis + " ms"),
                timeoutMillis,
                TimeUnit.MILLISECONDS);
        post.result().whenComplete((_, failure) -> {
            timer.cancel(false);
            post.memory().releaseAllBytes();
            if (failure != null) {
                reportFailure(participant.name(), failure);
            }
        });
        try {
            Endpoint endpoint = getEndpoint(participant, post.request().role(), eventLoop);
            if (hostFilter.test(endpoint.getHost())) {
                endpoint.sendPost(post);
            } else {
                post.recordFailure("approval_hosts in the configuration excludes host=" + endpoint.getHost());
            }
        } catch (IllegalArgumentException _) {
            post.recordFailure("the endpoint's URL is not a valid HTTP URL");
        }
    }

    private Endpoint getEndpoint(Settings.Participant participant, ApprovalRole role, EventLoop eventLoop) {
        var id = new EndpointId(participant.id(), role);
        String urlText = Objects.requireNonNullElse(participant.findEndpointUrl(role), "");
        Endpoint endpoint = endpoints.get(id);
        if (endpoint == null || !endpoint.getUrl().toString().equals(urlText)) {
            URI url = URI.create(urlText);
            if (url.getHost() == null) {
                throw new IllegalArgumentException("the URL for role=%s has no host".formatted(role));
            }
            // A replaced endpoint finishes its posts, and its connections then close as idle.
            endpoint = new Endpoint(url, eventLoop, sslContext, resolvers.getResolver(eventLoop), connections, clock);
            endpoints.put(id, endpoint);
        }
        return endpoint;
    }

    private void reportFailure(String participant, Throwable failure) {
        long nowNanos = System.nanoTime();
        if (nowNanos >= nextWarningNanosByParticipant.getOrDefault(participant, nowNanos)) {
            nextWarningNanosByParticipant.put(participant, nowNanos + WARNING_INTERVAL_NANOS);
            LOG.warn("Approval post to participant={} failed: {}", participant, failure.getMessage());
        }
    }
}
