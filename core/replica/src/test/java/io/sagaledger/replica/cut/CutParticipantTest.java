package io.sagaledger.replica.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.LogPosition;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.TestRequest;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.ReplicaView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutParticipantTest {
    private long nowNanos;
    private final ReplyDispatcher dispatcher = new ReplyDispatcher(Stubs.PROTOCOL);
    private final HostContext context = new HostContext(
            Stubs.CONFIG, Topology.createUniform(1, 1, 1), Stubs.PROTOCOL, Stubs.createEnvironment(() -> nowNanos));
    private final ShardState state =
            new ShardState(LogPosition.INITIAL, new ChannelState(2), Stubs.createMachine(() -> 0));
    private final CutParticipant cuts = new CutParticipant(
            context,
            Stubs.createStub(ReplicaView.class, (method, _) -> method.equals("isOwner") ? true : null),
            () -> state,
            Stubs.createResolver(context, dispatcher),
            _ -> {});
    private final List<Reply> replies = new ArrayList<>();

    @Test
    void capturesSnapshotOnlyAtCutsThatItsCoordinatorMaySelect() {
        var query = new CutQuery(1, createQuery(true), 0, new MemoryBudget(1));

        assertThat(LongStream.rangeClosed(1, 130).filter(cutNumber -> query.needsCapture(cutNumber, cutNumber)))
                .containsExactly(64L, 128L);
        assertThat(CutQuery.selectCutNumber(query.call.query(), 65)).isEqualTo(128);
    }

    @ParameterizedTest
    @CsvSource({"true, 64, 400, true", "true, 64, 600, false", "true, 1, 0, false", "false, 1, 600, true"})
    void answersPassedCutOnlyFromCaptureOfThatCut(
            boolean capturesSnapshot, long cutNumber, long delayMillis, boolean expectedCaptured) {
        var opened = (Reply.CutOpened) cuts.openCut(createQuery(capturesSnapshot));
        advanceCut(1);
        advanceCut(70);
        nowNanos += Duration.ofMillis(delayMillis).toNanos();
        context.readClock();
        cuts.onTick();

        cuts.captureCut(new Call.CaptureCut(opened.queryId(), cutNumber), replies::add);
        advanceCut(200);

        assertThat(replies)
                .singleElement()
                .isInstanceOf(expectedCaptured ? Reply.CutCaptured.class : Reply.Failed.class);
    }

    @Test
    void takesASnapshotForAnotherSiteOnlyWhileItHasNoOther() {
        var remoteQuery = new Call.OpenCut(1, Principal.OPERATOR, new TestRequest(0, true));
        var opened = (Reply.CutOpened) cuts.openCut(remoteQuery);
        assertThat(cuts.openCut(remoteQuery)).isEqualTo(Reply.Failed.NOT_SERVING);

        cuts.captureCut(new Call.CaptureCut(opened.queryId(), 64), replies::add);
        advanceCut(64);

        assertThat(cuts.openCut(remoteQuery)).isInstanceOf(Reply.CutOpened.class);
        assertThat(cuts.openCut(createQuery(true))).isInstanceOf(Reply.CutOpened.class);
    }

    @Test
    void waitsForTargetCut() {
        var opened = (Reply.CutOpened) cuts.openCut(createQuery(true));
        advanceCut(64);
        cuts.captureCut(new Call.CaptureCut(opened.queryId(), 192), replies::add);
        advanceCut(128);
        assertThat(replies).isEmpty();

        advanceCut(192);

        assertThat(replies).singleElement().isInstanceOf(Reply.CutCaptured.class);
    }

    @Test
    void boundsTheCapturesOfAbandonedQueriesByTheMemoryBudget() {
        MemoryBudget budget = context.getEnvironment().getCapacity().getMemoryBudget();
        for (int index = 0; index < 100; index++) {
            assertThat(cuts.openCut(createQuery(false))).isInstanceOf(Reply.CutOpened.class);
        }
        var opened = (Reply.CutOpened) cuts.openCut(new Call.OpenCut(0, new Principal(7, 1), new TestRequest(0)));

        LongStream.rangeClosed(1, 200).forEach(this::advanceCut);

        assertThat(budget.getReservedBytes()).isBetween(1L, budget.getCapacityBytes() * 2 / 3);
        cuts.captureCut(new Call.CaptureCut(opened.queryId(), 1), replies::add);
        assertThat(replies).singleElement().isInstanceOf(Reply.CutCaptured.class);
        cuts.expireCuts(Long.MAX_VALUE);
        assertThat(budget.getReservedBytes()).isZero();
    }

    private static Call.OpenCut createQuery(boolean capturesSnapshot) {
        return new Call.OpenCut(0, Principal.OPERATOR, new TestRequest(0, capturesSnapshot));
    }

    private void advanceCut(long cutNumber) {
        long previousCutNumber = state.getChannels().getCutNumber();
        state.getChannels().setCutNumber(cutNumber);
        cuts.onCuts(previousCutNumber + 1, cutNumber);
    }
}
