package io.sagaledger.bench.load;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sagaledger.bench.client.ClientContext;
import io.sagaledger.bench.client.FailoverClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The generator's workers and the threads that they run on. */
public final class WorkerPool implements AutoCloseable {
    private final EventLoopGroup eventLoops;
    private final List<LoadWorker> workers;
    private final ClientContext context;

    public WorkerPool(int workerCount, int maxThreadCount, ClientContext context) {
        this.context = context;
        int threadCount = Math.min(maxThreadCount, Runtime.getRuntime().availableProcessors());
        eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("bench-load", true), NioIoHandler.newFactory());
        workers = Stream.generate(() -> new LoadWorker(eventLoops.next(), context))
                .limit(workerCount)
                .toList();
        workers.stream()
                .collect(Collectors.groupingBy(LoadWorker::getEventLoop))
                .forEach((eventLoop, loopWorkers) -> new Ticker(eventLoop, loopWorkers).scheduleTick());
    }

    public EventLoopGroup getEventLoops() {
        return eventLoops;
    }

    public ClientContext getContext() {
        return context;
    }

    public int getWorkerCount() {
        return workers.size();
    }

    public LoadWorker getWorker(int workerIndex) {
        return workers.get(workerIndex);
    }

    /** Starts one activity per worker index. The future completes when all workers are idle. */
    public CompletableFuture<Void> startActivities(IntFunction<Activity> activityFactory) {
        return CompletableFuture.allOf(IntStream.range(0, workers.size())
                .mapToObj(index -> workers.get(index).startActivity(activityFactory.apply(index)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Runs one bulk job per worker index, and waits for all of them. */
    public void runBulkJobs(IntFunction<BulkJob.Source> sourceFactory) throws IOException {
        runBulkJobs(LoadWorker::getBulkClient, sourceFactory);
    }

    /** Like {@link #runBulkJobs}, with the steps of each transfer in the results. */
    public void runBulkJobsWithSteps(IntFunction<BulkJob.Source> sourceFactory) throws IOException {
        runBulkJobs(LoadWorker::getBulkClientWithSteps, sourceFactory);
    }

    private void runBulkJobs(
            Function<LoadWorker, FailoverClient> clientSelector, IntFunction<BulkJob.Source> sourceFactory)
            throws IOException {
        List<BulkJob> jobs = IntStream.range(0, workers.size())
                .mapToObj(index -> new BulkJob(clientSelector.apply(workers.get(index)), sourceFactory.apply(index)))
                .toList();
        startActivities(jobs::get).join();
        for (BulkJob job : jobs) {
            job.checkSucceeded();
        }
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
