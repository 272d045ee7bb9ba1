package io.sagaledger.replica.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.TestResponse;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The store runs its reads in the order of their submission, as the node's read threads do. */
class HistoryReadFloodTest {
    private static final int FLOOD_READ_COUNT = 10_000;
    private static final ApplyResult LOOKUP = new ApplyResult.Deferred(_ -> new ApplyResult.Ready(new TestResponse(0)));

    private final ArrayDeque<Runnable> storeReads = new ArrayDeque<>();
    private final HostContext context = new HostContext(
            Stubs.CONFIG, Topology.createUniform(1, 1, 1), Stubs.PROTOCOL, Stubs.createEnvironment(() -> 0));
    private final ReplyDispatcher dispatcher = new ReplyDispatcher(Stubs.PROTOCOL);
    private final DisclosureGate gate = new DisclosureGate(context, (_, _) -> true, () -> true, dispatcher);
    private final ResultResolver results = new ResultResolver(
            Stubs.createStub(ShardStore.class, (_, arguments) -> {
                storeReads.add(() -> Stubs.runRead(arguments));
                return null;
            }),
            new OutcomeWaiters(context, dispatcher, gate),
            dispatcher,
            gate,
            () -> _ -> 0);
    private final List<Integer> answeredParticipantIds = new ArrayList<>();

    @Test
    @ExpectedToFail(value = "F864", withExceptions = MultipleFailuresError.class)
    void answersALookupBeforeTheBacklogOfAnotherParticipant() {
        for (int count = 0; count < FLOOD_READ_COUNT; count++) {
            submitLookup(1);
        }
        submitLookup(2);

        while (!storeReads.isEmpty()) {
            storeReads.remove().run();
        }

        assertThat(answeredParticipantIds).hasSize(FLOOD_READ_COUNT + 1);
        assertAll(() -> assertThat(answeredParticipantIds.indexOf(2)).isLessThan(FLOOD_READ_COUNT / 10));
    }

    private void submitLookup(int participantId) {
        results.resolveReadResult(participantId, LOOKUP, _ -> answeredParticipantIds.add(participantId));
    }
}
