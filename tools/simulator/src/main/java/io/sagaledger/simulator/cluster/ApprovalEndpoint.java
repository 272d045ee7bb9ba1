package io.sagaledger.simulator.cluster;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.relay.Post;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.Randoms;
import io.sagaledger.simulator.runtime.Scheduler;
import io.sagaledger.simulator.runtime.TaskGroup;
import io.sagaledger.simulator.runtime.Trace;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The participants' approval service, for posts and for pulled lines. It records every call, and answers by a replaceable policy. */
public final class ApprovalEndpoint {
    /** The approval URL of simulated participants. Nothing connects to it. */
    public static final String URL = "http://approval.invalid/";

    private static final long TYPICAL_RESPONSE_NANOS = 40 * MILLISECOND;
    private static final long TYPICAL_FAILURE_NANOS = 100 * MILLISECOND;

    /** With the lease, it is within the 3 s of promise P7. */
    private static final long MAX_LINE_AGE_NANOS = 2_000 * MILLISECOND;

    private static final String INDEX_FIELD = "\"index\":";

    private final Scheduler scheduler;
    private final List<SentLine> sentLines = new ArrayList<>();
    private final SplittableRandom random;
    private final Trace trace;
    private final List<ApprovalBatch.Line> calls = new ArrayList<>();
    private final Set<SubmitVerdict> answers = new HashSet<>();
    private final Set<Notice> notices = new HashSet<>();
    private final Map<TransferId, List<ApprovalTask>> recallNoticesById = new HashMap<>();
    private Function<ApprovalBatch.Line, ApprovalBatch.Verdict> policy = _ -> ApprovalBatch.Verdict.APPROVED;
    private final List<Consumer<ApprovalTask>> creditListeners = new ArrayList<>();
    private double failureProbability;
    private Predicate<SimulatedNode> reachableNodes = _ -> true;
    private Predicate<ApprovalBatch.Line> refusedLines = _ -> false;
    private boolean hasBeenUnreachable;
    private int postCount;

    private record SentLine(ApprovalBatch.Line line, long sentNanos) {}

    private record Notice(TransferId id, ApprovalRole role) {}

    ApprovalEndpoint(Scheduler scheduler, SplittableRandom random, Trace trace) {
        this.scheduler = scheduler;
        this.random = random;
        this.trace = trace;
    }

    public void setPolicy(Function<ApprovalBatch.Line, ApprovalBatch.Verdict> policy) {
        this.policy = policy;
    }

    /** {@code listener} gets each notice of a completed payment as it arrives. */
    public void addCreditListener(Consumer<ApprovalTask> listener) {
        creditListeners.add(listener);
    }

    /** Sets the fraction of posts of which the request or the response is lost, and of writes at which a stream fails. */
    public void setFailureProbability(double probability) {
        failureProbability = probability;
    }

    /** Returns the received lines in order of arrival. */
    public List<ApprovalBatch.Line> getCalls() {
        return Collections.unmodifiableList(calls);
    }

    /** Returns whether the service has given {@code verdict}. */
    public boolean hasAnswered(SubmitVerdict verdict) {
        return answers.contains(verdict);
    }

    public List<ApprovalTask> listRecallNotices(TransferId id) {
        return recallNoticesById.getOrDefault(id, List.of());
    }

    /** Returns whether the participant has been asked about one of its debits. */
    public boolean approvesDebits(int participantId) {
        return calls.stream()
                .map(ApprovalBatch.Line::task)
                .anyMatch(task ->
                        !task.isNotice() && task.role() == ApprovalRole.PAYER && task.participantId() == participantId);
    }

    public boolean hasReceivedNotice(TransferId id, ApprovalRole role) {
        return notices.contains(new Notice(id, role));
    }

    /** Makes the nodes outside {@code filter} fail to connect, and ends their streams with the next line. */
    public void setReachableNodes(Predicate<SimulatedNode> filter) {
        reachableNodes = filter;
        hasBeenUnreachable = true;
    }

    /** Makes the service refuse each whole post that has a line of {@code filter}. */
    public void setRefusedLines(Predicate<ApprovalBatch.Line> filter) {
        refusedLines = filter;
    }

    public boolean hasBeenUnreachable() {
        return hasBeenUnreachable;
    }

    public int getPostCount() {
        return postCount;
    }

    boolean isReachableFrom(SimulatedNode node) {
        return reachableNodes.test(node);
    }

    boolean drawFailure() {
        return random.nextDouble() < failureProbability;
    }

    <T> T chooseElement(List<T> elements) {
        return Randoms.chooseElement(random, elements);
    }

    /** Encodes a line as its index among the sent ones, because a relay does not read it. */
    void writeLine(ApprovalTask task, long epoch, Settings settings, ByteWriter writer) {
        writer.writeBytes(("{" + INDEX_FIELD + sentLines.size() + "}\n").getBytes(StandardCharsets.US_ASCII));
        sentLines.add(new SentLine(new ApprovalBatch.Line(task, epoch), scheduler.getNowNanos()));
    }

    ApprovalBatch.Line readLine(String text) {
        SentLine sent = sentLines.get(
                Integer.parseInt(text, text.indexOf(INDEX_FIELD) + INDEX_FIELD.length(), text.length() - 1, 10));
        long ageNanos = scheduler.getNowNanos() - sent.sentNanos();
        Invariant.P7_LEASE.checkCondition(
                ageNanos <= MAX_LINE_AGE_NANOS,
                "%s arrived ageNanos=%s after its lease was checked",
                sent.line(),
                ageNanos);
        return sent.line();
    }

    void receivePost(Post post, SimulatedNode node, TaskGroup caller, Consumer<Post.Result> callback) {
        Post.Result result = answerPost(post, node);
        long typicalNanos = result.status() == Post.Status.ANSWERED ? TYPICAL_RESPONSE_NANOS : TYPICAL_FAILURE_NANOS;
        caller.scheduleTask(caller.generateDelayNanos(typicalNanos), () -> callback.accept(result));
    }

    private Post.Result answerPost(Post post, SimulatedNode node) {
        if (!isReachableFrom(node)) {
            return new Post.Result(Post.Status.UNREACHABLE, Map.of());
        }
        postCount += post.isProbe() ? 0 : 1;
        List<ApprovalBatch.Line> lines = StandardCharsets.US_ASCII
                .decode(post.body())
                .toString()
                .lines()
                .map(this::readLine)
                .toList();
        if (lines.stream().anyMatch(refusedLines)) {
            return new Post.Result(Post.Status.REFUSED, Map.of());
        }
        if (!drawFailure()) {
            return new Post.Result(Post.Status.ANSWERED, decideLines(lines));
        }
        if (random.nextBoolean()) {
            decideLines(lines);
        }
        return new Post.Result(Post.Status.REFUSED, Map.of());
    }

    private Map<TransferId, ApprovalBatch.Answer> decideLines(List<ApprovalBatch.Line> lines) {
        Map<TransferId, ApprovalBatch.Answer> verdicts = new HashMap<>();
        for (ApprovalBatch.Line line : lines) {
            SubmitVerdict verdict = decideLine(line);
            if (!line.task().isNotice()) {
                ApprovalBatch.Verdict answer = verdict == null
                        ? ApprovalBatch.Verdict.PENDING
                        : verdict.approved() ? ApprovalBatch.Verdict.APPROVED : ApprovalBatch.Verdict.DECLINED;
                verdicts.putIfAbsent(line.task().id(), new ApprovalBatch.Answer(answer, null));
            }
        }
        return verdicts;
    }

    /** Returns null for a notice, and for a request that stays pending. */
    @Nullable
    SubmitVerdict decideLine(ApprovalBatch.Line line) {
        ApprovalTask task = line.task();
        calls.add(line);
        if (task.isNotice()) {
            trace.recordEvent(TraceEvent.OUTCOME_NOTIFIED, line);
            notices.add(new Notice(task.id(), task.role()));
            if (task.isRecallNotice()) {
                recallNoticesById
                        .computeIfAbsent(task.id(), _ -> new ArrayList<>())
                        .add(task);
            } else if (task.type() == ApprovalTask.Type.CREDIT_NOTICE) {
                creditListeners.forEach(listener -> listener.accept(task));
            }
            return null;
        }
        ApprovalBatch.Verdict verdict = policy.apply(line);
        trace.recordEvent(TraceEvent.APPROVAL_REQUESTED, line, verdict);
        if (verdict == ApprovalBatch.Verdict.PENDING) {
            return null;
        }
        var answer = new SubmitVerdict(
                task.id(), task.role(), verdict == ApprovalBatch.Verdict.APPROVED, line.epoch(), null);
        answers.add(answer);
        return answer;
    }
}
