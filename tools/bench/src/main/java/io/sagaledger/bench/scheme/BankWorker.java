package io.sagaledger.bench.scheme;

import io.sagaledger.bench.client.Affinity;
import io.sagaledger.bench.client.LineStream;
import io.sagaledger.bench.load.LoadWorker;
import io.sagaledger.bench.load.Recorder;
import io.sagaledger.bench.metrics.MetricsTimeline;
import io.sagaledger.bench.metrics.MissCauses;
import io.sagaledger.bench.metrics.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The timers, streams and metrics of the banks on one event loop, to which it is confined. */
final class BankWorker {
    private static final double MEDIAN_DELAY_NANOS = 1.4e9;
    private static final double P95_DELAY_NANOS = 2.3e9;
    private static final double NORMAL_P95 = 1.6449;
    private static final double DELAY_SIGMA = Math.log(P95_DELAY_NANOS / MEDIAN_DELAY_NANOS) / NORMAL_P95;
    private static final long STREAM_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record DelayedAnswer(long dueNanos, Bank bank, Runnable sender) implements Comparable<DelayedAnswer> {
        @Override
        public int compareTo(DelayedAnswer other) {
            return Long.compare(dueNanos, other.dueNanos);
        }
    }

    private record BankStream(Bank bank, LineStream stream) {}

    private final SchemeContext context;
    private final LoadWorker loadWorker;
    private final SplittableRandom random;
    private final Queue<DelayedAnswer> answers = new PriorityQueue<>();
    private final List<BankStream> streams = new ArrayList<>();
    private final List<Runnable> tasksAfterAnswers = new ArrayList<>();
    private long nextStreamCheckNanos = System.nanoTime();

    /** Null until the load starts. */
    private @Nullable RunClock clock;

    private Recorder recorder;

    BankWorker(SchemeContext context, LoadWorker loadWorker, SplittableRandom random) {
        this.context = context;
        this.loadWorker = loadWorker;
        this.random = random;
        // What an earlier run has left is answered before the load, and not measured.
        recorder = new Recorder(
                new MetricsTimeline(new RunClock(System.nanoTime(), 0)), context.violationLog(), new MissCauses());
    }

    static long drawDelayNanos(RandomGenerator generator) {
        return (long) (MEDIAN_DELAY_NANOS * Math.exp(DELAY_SIGMA * generator.nextGaussian()));
    }

    SchemeContext getContext() {
        return context;
    }

    LoadWorker getLoadWorker() {
        return loadWorker;
    }

    RandomGenerator getRandom() {
        return random;
    }

    Recorder getRecorder() {
        return recorder;
    }

    void startLoad(RunClock runClock, Recorder runRecorder) {
        clock = runClock;
        recorder = runRecorder;
    }

    boolean isSilent(Bank bank, long nowNanos) {
        return findEndOfSilence(bank, nowNanos) != nowNanos;
    }

    /** Runs {@code sender} in the first tick after {@code dueNanos} in which the bank is not silent. */
    void scheduleAnswer(Bank bank, long dueNanos, Runnable sender) {
        answers.add(new DelayedAnswer(dueNanos, bank, sender));
    }

    /** Runs {@code task} after the answers that are due in this tick. */
    void runAfterAnswers(Runnable task) {
        tasksAfterAnswers.add(task);
    }

    /** Returns a stream that is paused while the bank is silent. May be called from any thread. */
    LineStream openStream(Bank bank, Affinity affinity, LineStream.Listener listener) {
        LineStream stream = loadWorker.createStream(context.getToken(bank), affinity, listener);
        loadWorker.getEventLoop().execute(() -> {
            streams.add(new BankStream(bank, stream));
            stream.openStream();
        });
        return stream;
    }

    void stopStreams() {
        streams.forEach(bankStream -> bankStream.stream().stopStream());
    }

    void runTimers(long nowNanos) {
        if (!answers.isEmpty() && answers.element().dueNanos() <= nowNanos) {
            recorder.timeline().recordSendLag(answers.element().dueNanos(), nowNanos);
        }
        while (!answers.isEmpty() && answers.element().dueNanos() <= nowNanos) {
            DelayedAnswer answer = answers.remove();
            long sendNanos = findEndOfSilence(answer.bank(), nowNanos);
            if (sendNanos == nowNanos) {
                answer.sender().run();
            } else {
                scheduleAnswer(answer.bank(), sendNanos, answer.sender());
            }
        }
        tasksAfterAnswers.forEach(Runnable::run);
        tasksAfterAnswers.clear();
        if (nowNanos - nextStreamCheckNanos >= 0) {
            nextStreamCheckNanos = nowNanos + STREAM_CHECK_INTERVAL_NANOS;
            for (BankStream bankStream : streams) {
                bankStream.stream().setPaused(isSilent(bankStream.bank(), nowNanos));
                bankStream.stream().closeIfUnhealthy();
            }
        }
    }

    private long findEndOfSilence(Bank bank, long nowNanos) {
        return clock == null ? nowNanos : context.faults().findEndOfSilence(bank, clock, nowNanos);
    }
}
