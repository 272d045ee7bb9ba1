package io.sagaledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

// These futures never fail.
@SuppressWarnings("FutureReturnValueIgnored")
class MessageProcessorTest implements MessageHandler {
    private final List<String> calls = new ArrayList<>();
    private final List<Throwable> failures = new ArrayList<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private Verdict verdict = Verdict.APPROVED;
    private RuntimeException storageFailure;
    private long nowNanos;
    private final MessageProcessor processor = new MessageProcessor(this, failures::add, tasks::add, () -> nowNanos);

    @Override
    public Verdict decideRequest(Message request) {
        calls.add(request.type() + " " + request.epoch());
        return verdict;
    }

    @Override
    public void recordOutcome(Message notice) {
        if (storageFailure != null) {
            throw storageFailure;
        }
        calls.add(notice.type().toString());
    }

    @Test
    void decidesEachStepOnceAndRepeatsItsVerdictForEachNewOwner() throws IOException {
        assertThat(processMessage("approve", 2, "")).isDone();
        processMessage("approve", 2, "");
        processMessage("approve", 3, "");
        runTasks();
        processMessage("approve", 1, "");
        processMessage("approve", 4, "");
        processMessage("approve_credit", 4, "");
        runTasks();

        assertThat(calls).containsExactly("APPROVE 2", "verdict 3", "verdict 4", "APPROVE_CREDIT 4", "verdict 4");
    }

    @Test
    void passesEachHigherEpochToAHandlerThatSubmitsItsOwnVerdicts() throws IOException {
        verdict = null;
        processMessage("approve", 1, "");
        processMessage("approve", 2, "");
        runTasks();
        processMessage("approve", 3, "");
        runTasks();

        assertThat(calls).containsExactly("APPROVE 1", "APPROVE 2", "APPROVE 3");
    }

    @Test
    void acknowledgesANoticeAndItsRepetitionOnlyOnceItIsStored() throws IOException {
        List<CompletableFuture<?>> results = List.of(processMessage("cancel", 1, ""), processMessage("cancel", 2, ""));
        processMessage("approve_credit", 3, "");
        assertThat(results).noneMatch(CompletableFuture::isDone);

        runTasks();

        assertThat(results).allMatch(CompletableFuture::isDone);
        assertThat(calls).containsExactly("CANCEL");
    }

    @Test
    void neverAcknowledgesANoticeThatTheHandlerFailedToStore() throws IOException {
        storageFailure = new IllegalStateException("the database is down");
        CompletableFuture<?> result = processMessage("credited", 1, "");
        runTasks();

        assertThat(result).isNotDone();
        assertThat(failures).containsExactly(storageFailure);
    }

    @Test
    void passesTheNoticesOfBothRolesAndOfARetryWithOtherTerms() throws IOException {
        processMessage("cancel", 1, "");
        processMessage("cancel", 1, ",'key':'order-1'");
        processMessage("cancel", 1, ",'amount':7");
        runTasks();

        assertThat(calls).hasSize(3);
    }

    @Test
    void forgetsATransferOnlyAfterAWholeIntervalWithoutItsMessages() throws IOException {
        for (int count = 0; count < 3; count++) {
            processMessage("credited", 1, "");
            nowNanos += MessageProcessor.RETENTION_NANOS;
        }
        runTasks();
        assertThat(calls).hasSize(1);

        processMessage("credited", 1, ",'amount':7");
        nowNanos += MessageProcessor.RETENTION_NANOS;
        processMessage("credited", 1, "");
        runTasks();
        assertThat(calls).hasSize(3);
    }

    private CompletableFuture<?> processMessage(String type, long epoch, String otherFields) throws IOException {
        String json = "{'type':'%s','transfer_id':'id','epoch':%d%s}".formatted(type, epoch, otherFields);
        return processor.processMessage(
                ApiJson.MAPPER.readValue(json.replace('\'', '"'), Message.class),
                (request, answer) -> calls.add("verdict " + request.epoch()));
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
