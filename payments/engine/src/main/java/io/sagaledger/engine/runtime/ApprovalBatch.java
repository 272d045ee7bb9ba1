package io.sagaledger.engine.runtime;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.EndpointBatch;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One worker's requests and notices for one participant and role. It maps their answers to the writes that the owners log. */
public record ApprovalBatch(Settings.Participant participant, ApprovalRole role, EndpointBatch calls) {
    private static final EndpointBatch.Outcome PENDING_OUTCOME = new EndpointBatch.Outcome(true, null);

    /** A task with the epoch that fences it. */
    public record Line(ApprovalTask task, long epoch) {}

    /** The response line for one request. */
    public record Answer(Verdict verdict, @Nullable String reasonCode) {
        public static final Answer PENDING = new Answer(Verdict.PENDING, null);

        public void writeTo(ByteWriter writer) {
            writer.writeCode(verdict);
            writer.writeNullableString(reasonCode);
        }

        public static Answer readFrom(ByteReader reader) {
            return new Answer(reader.readCode(Verdict.CODES), reader.readNullableString());
        }
    }

    public enum Verdict implements Coded {
        APPROVED(0),
        DECLINED(1),
        PENDING(2);

        static final CodeTable<Verdict> CODES = CodeTable.of(Verdict.class);

        private final int code;

        Verdict(int code) {
            this.code = code;
        }

        @Override
        public int getCode() {
            return code;
        }
    }

    public Settings getSettings() {
        return (Settings) calls.getSettings();
    }

    public ApprovalTask getTask(int index) {
        return (ApprovalTask) calls.getCall(index);
    }

    /** Ends the batch as delivered. {@code answers} takes a request's index among the requests, and returns null if it has no verdict. */
    public void recordAnswers(IntFunction<@Nullable Answer> answers) {
        recordAnswers(calls, answers);
    }

    static void recordAnswers(EndpointBatch calls, IntFunction<@Nullable Answer> answers) {
        calls.onResponse(new IntFunction<>() {
            private int requestCount;

            @Override
            public EndpointBatch.Outcome apply(int index) {
                var task = (ApprovalTask) calls.getCall(index);
                long epoch = calls.getEpoch(index);
                return task.isNotice()
                        ? new EndpointBatch.Outcome(
                                true,
                                new RecordNoticeDelivered(
                                        task.id().shard(), task.getNoticeNumber(), task.role(), epoch))
                        : mapAnswer(task, epoch, answers.apply(requestCount++));
            }
        });
    }

    private static EndpointBatch.Outcome mapAnswer(ApprovalTask task, long epoch, @Nullable Answer answer) {
        if (answer == null) {
            return EndpointBatch.Outcome.UNANSWERED;
        }
        return switch (answer.verdict()) {
            case PENDING -> PENDING_OUTCOME;
            case APPROVED ->
                new EndpointBatch.Outcome(true, new SubmitVerdict(task.id(), task.role(), true, epoch, null));
            case DECLINED ->
                new EndpointBatch.Outcome(
                        true, new SubmitVerdict(task.id(), task.role(), false, epoch, answer.reasonCode()));
        };
    }
}
