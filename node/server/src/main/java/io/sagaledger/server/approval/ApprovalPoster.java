package io.sagaledger.server.approval;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.transport.EventLoops;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts approval batches from its own event loop. Each endpoint has its own connections, so a slow one delays no other. */
@SuppressWarnings("FutureReturnValueIgnored") // The caller handles the result that these callbacks observe.
public final class ApprovalPoster implements AutoCloseable {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    public static final int THREAD_COUNT = 1;

    private static final Logger LOG = LoggerFactory.getLogger(ApprovalPoster.class);
    private static final int MAX_POSTS_PER_PARTICIPANT = 1_024;
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoopGroup group = EventLoops.createGroup("approval", THREAD_COUNT);
    private final EventLoop eventLoop = group.next();
    private final ApprovalCodec codec = new ApprovalCodec();
    private final SslContext sslContext;
    private final Duration timeout;
    private final AddressResolver<InetSocketAddress> resolver;
    private final MemoryBudget memoryBudget;
    private final ConnectionBudget connections;
    private final int maxConnectionCount;
    private final Map<String, Integer> openPostCountsByParticipant = new HashMap<>();
    private int openPostCount;
    private final InstantSource clock;
    private final Predicate<String> hostFilter;
    private final Map<EndpointId, Endpoint> endpoints = new HashMap<>();
    private final Map<String, Long> nextWarningNanosByParticipant = new HashMap<>();
    private final Map<String, PostCounts> postCountsByParticipant = new ConcurrentHashMap<>();

    private record EndpointId(String participant, ApprovalRole role) {}

    /** The posts to one participant that have ended, and those among them that failed. */
    public record PostCounts(long postCount, long failureCount) {
        PostCounts addCounts(PostCounts other) {
            return new PostCounts(postCount + other.postCount, failureCount + other.failureCount);
        }
    }

    /**
     * Starts the event loop.
     *
     * @param sslContext for https URLs
     * @param timeout covers a whole post, including its wait for a connection
     * @param hostFilter a post to a host that it rejects fails without a connection attempt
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
        this.maxConnectionCount = maxConnectionCount;
        connections = new ConnectionBudget(maxConnectionCount);
        this.clock = clock;
        this.resolver = resolvers.getResolver(eventLoop);
        this.memoryBudget = memoryBudget;
        this.sslContext = sslContext;
        this.timeout = timeout;
        this.hostFilter = hostFilter;
    }

    /** Posts {@code batch} unless its lease expires first. Thread-safe; the result completes within the timeout. */
    public CompletableFuture<Map<TransferId, ApprovalBatch.Answer>> postBatch(ApprovalBatch batch) {
        // An endpoint has its own share, because its participant's may be full of requests that wait for these posts.
        MemoryBudget.Reservation memory =
                memoryBudget.createReservation(~batch.participant().id());
        ApprovalPost post = new ApprovalPost(batch, new CompletableFuture<>(), memory);
        eventLoop.execute(() -> startPost(post));
        return post.result();
    }

    public Map<String, PostCounts> getPostCountsByParticipant() {
        return Map.copyOf(postCountsByParticipant);
    }

    @Override
    public void close() {
        EventLoops.shutDownGroup(group);
    }

    private void startPost(ApprovalPost post) {
        Settings.Participant participant = post.batch().participant();
        long timeoutMillis = timeout.toMillis();
        Future<?> timer = eventLoop.schedule(
                () -> post.recordFailure("no response within " + timeoutMillis + " ms"),
                timeoutMillis,
                TimeUnit.MILLISECONDS);
        int freeCount = maxConnectionCount - openPostCount++;
        int ownCount = openPostCountsByParticipant.merge(participant.name(), 1, Integer::sum);
        post.result().whenComplete((_, failure) -> {
            timer.cancel(false);
            openPostCount--;
            openPostCountsByParticipant.merge(participant.name(), -1, Integer::sum);
            post.memory().releaseAllBytes();
            postCountsByParticipant.merge(
                    participant.name(), new PostCounts(1, failure == null ? 0 : 1), PostCounts::addCounts);
            if (failure != null) {
                reportFailure(participant.name(), failure);
            }
        });
        // A participant may have as many posts open as remain free, so the one with the most waits first.
        if (ownCount > Math.min(freeCount, MAX_POSTS_PER_PARTICIPANT)) {
            post.recordUnavailable("the open posts exceed their share of the node's connections");
            return;
        }
        try {
            Endpoint endpoint = getEndpoint(participant, post.batch().role());
            if (hostFilter.test(endpoint.getHost())) {
                endpoint.sendPost(post);
            } else {
                post.recordFailure("approval_hosts in the configuration excludes host=" + endpoint.getHost());
            }
        } catch (IllegalArgumentException _) {
            post.recordFailure("the endpoint's URL is not a valid HTTP URL");
        }
    }

    private Endpoint getEndpoint(Settings.Participant participant, ApprovalRole role) {
        URI url = URI.create(Objects.requireNonNullElse(participant.findEndpointUrl(role), ""));
        if (url.getHost() == null) {
            throw new IllegalArgumentException("the URL for role=%s has no host".formatted(role));
        }
        // A replaced endpoint finishes its posts, and its connections then close as idle.
        return endpoints.compute(
                new EndpointId(participant.name(), role),
                (_, current) -> current != null && current.getUrl().equals(url)
                        ? current
                        : new Endpoint(url, eventLoop, sslContext, resolver, codec, connections, clock));
    }

    private void reportFailure(String participant, Throwable failure) {
        long nowNanos = System.nanoTime();
        if (nowNanos >= nextWarningNanosByParticipant.getOrDefault(participant, nowNanos)) {
            nextWarningNanosByParticipant.put(participant, nowNanos + WARNING_INTERVAL_NANOS);
            LOG.warn("Approval post to participant={} failed: {}", participant, failure.getMessage());
        }
    }
}
