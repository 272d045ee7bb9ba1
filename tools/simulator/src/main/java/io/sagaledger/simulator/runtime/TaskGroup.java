package io.sagaledger.simulator.runtime;

import static io.sagaledger.simulator.runtime.Nanos.MICROSECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The tasks of a process, or of some of its threads, which are suspended or terminated together. */
public final class TaskGroup {
    private static final long RESUME_DELAY_NANOS = 200 * MICROSECOND;

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final String name;
    private final @Nullable TaskGroup parent;
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private boolean suspended;
    private long resumeNanos = Long.MIN_VALUE;
    private boolean terminated;

    public TaskGroup(Scheduler scheduler, SplittableRandom random, String name) {
        this(scheduler, random, name, null);
    }

    private TaskGroup(Scheduler scheduler, SplittableRandom random, String name, @Nullable TaskGroup parent) {
        this.scheduler = scheduler;
        this.random = random;
        this.name = name;
        this.parent = parent;
    }

    /** Creates a thread of this process. */
    public TaskGroup createChild(String childName) {
        return new TaskGroup(scheduler, random.split(), name + " " + childName, this);
    }

    /** Returns a thread pool that runs tasks in any order. */
    public Executor createExecutor(long typicalDelayNanos) {
        return task -> scheduleTask(generateDelayNanos(typicalDelayNanos), task);
    }

    public long generateDelayNanos(long typicalNanos) {
        return Randoms.generateDelayNanos(random, typicalNanos);
    }

    public void scheduleTask(long delayNanos, Runnable task) {
        scheduler.scheduleTask(delayNanos, () -> runTask(task));
    }

    public boolean isAlive() {
        return !terminated && (parent == null || !parent.terminated);
    }

    public void cancelTasks() {
        terminated = true;
    }

    public void suspendTasks() {
        suspended = true;
    }

    public boolean wasSuspendedSince(long startNanos) {
        return suspended || resumeNanos >= startNanos;
    }

    public void resumeTasks() {
        resumeNanos = suspended ? scheduler.getNowNanos() : resumeNanos;
        suspended = false;
        deferredTasks.forEach(task -> scheduler.scheduleTask(generateDelayNanos(RESUME_DELAY_NANOS), task));
        deferredTasks.clear();
    }

    private void runTask(Runnable task) {
        if (!isAlive()) {
            return;
        }
        TaskGroup blocker = parent != null && parent.suspended ? parent : this;
        if (blocker.suspended) {
            blocker.deferredTasks.add(() -> runTask(task));
            return;
        }
        try {
            task.run();
        } catch (InvariantViolationException violation) {
            throw violation;
        } catch (RuntimeException exception) {
            // A crash inside a file operation unwinds the task with an exception.
            if (isAlive()) {
                throw new IllegalStateException("%s threw %s".formatted(name, exception), exception);
            }
        }
    }
}
