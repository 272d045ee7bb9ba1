package io.sagaledger.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.TestRequest;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.replica.result.ReadBarrierQueue;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.ReplicaView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No forwarded write is applied, so the window stays full. */
class WriteForwarderTest {
    private long nowNanos;
    private int forwardedCount;
    private final HostContext context = new HostContext(
            Stubs.CONFIG, Topology.createUniform(1, 1, 1), Stubs.PROTOCOL, Stubs.createEnvironment(() -> nowNanos));
    private final ReplyDispatcher dispatcher = new ReplyDispatcher(Stubs.PROTOCOL);
    private final List<Reply> replies = new ArrayList<>();

    @Test
    void degradedFollowerLeavesWritesBeyondItsWindowToAnotherSite() {
        exceedWindow(createForwarder(Health.DEGRADED, false));

        assertThat(replies).containsExactly(Reply.Failed.NOT_SERVING, Reply.Failed.NOT_SERVING);
    }

    @ParameterizedTest
    @CsvSource({"HEALTHY, false", "SLOW, false", "DEGRADED, true"})
    void otherReplicaQueuesAndThenRefusesThem(Health health, boolean owner) {
        exceedWindow(createForwarder(health, owner));

        assertThat(replies).containsExactly(WriteForwarder.QUEUE_FULL);
    }

    @Test
    void forwardsAControlWriteWhileTheQueueRefusesOtherWrites() {
        WriteForwarder forwarder = createForwarder(Health.HEALTHY, true);
        exceedWindow(forwarder);
        int previousCount = forwardedCount;

        forwarder.submitWrite(
                Requests.createRow(Principal.OPERATOR, WorkClass.CONTROL_WRITE, RequestSource.SINGLE_REQUEST, 1),
                ReplyDispatcher.CALLBACK_SINK,
                dispatcher.addCallback(replies::add));

        assertThat(replies).containsExactly(WriteForwarder.QUEUE_FULL);
        assertThat(forwardedCount).isEqualTo(previousCount + 1);
    }

    /** Submits one write more than the window takes, and another 4 s later. */
    private void exceedWindow(WriteForwarder forwarder) {
        for (int index = 0; index <= HostConfig.DEFAULT_MIN_WRITE_WINDOW; index++) {
            forwarder.submitWrite(
                    new TestRequest(1).toRow(Principal.OPERATOR),
                    ReplyDispatcher.CALLBACK_SINK,
                    dispatcher.addCallback(replies::add));
        }
        nowNanos += Duration.ofSeconds(4).toNanos();
        context.readClock();
        forwarder.submitWrite(
                new TestRequest(1).toRow(Principal.OPERATOR),
                ReplyDispatcher.CALLBACK_SINK,
                dispatcher.addCallback(replies::add));
    }

    private WriteForwarder createForwarder(Health health, boolean owner) {
        ReplicaView replica = Stubs.createStub(ReplicaView.class, (method, _) -> switch (method) {
            case "getGroupStatus" -> new GroupStatus(1, 0, Long.MIN_VALUE, true, 0, health, -1, -1, 0, false);
            case "isOwner" -> owner;
            case "isServing" -> true;
            default -> null;
        });
        ReplicatedStateMachine machine = Stubs.createMachine(() -> 0);
        return new WriteForwarder(
                context,
                replica,
                () -> machine,
                Stubs.createResolver(context, dispatcher),
                new ReadBarrierQueue(context, 0, () -> machine, dispatcher),
                dispatcher,
                new SurgeDetector(),
                (_, _, _, _) -> forwardedCount++,
                _ -> {});
    }
}
