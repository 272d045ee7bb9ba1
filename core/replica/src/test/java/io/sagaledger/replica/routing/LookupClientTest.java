package io.sagaledger.replica.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.TestRequest;
import io.sagaledger.replica.TestResponse;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WriteCall;
import io.sagaledger.replica.machine.WriteLookup;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.WorkerCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The request 1 has the lookup 2 on another shard, whose result replaces it. */
class LookupClientTest implements LocalReplicas, WriteLookup, ClientSink {
    private static final Principal CALLER = new Principal(2, 2);

    private record Attempt(MachineRequest request, Principal principal, int sink, long callId) {}

    private final Topology topology = Topology.createUniform(2, 1, 1);
    private final ReplyDispatcher dispatcher = new ReplyDispatcher(Stubs.PROTOCOL);
    private final Router router = new Router(
            new HostContext(Stubs.CONFIG, topology, Stubs.PROTOCOL, Stubs.createEnvironment(() -> 0)),
            this,
            dispatcher);
    private final int client = router.addClient(this);
    private final LookupClient lookups = new LookupClient(this, topology.sharding(), router);
    private final List<Attempt> attempts = new ArrayList<>();
    private final List<String> answers = new ArrayList<>();

    @Test
    void routesEachWriteWithTheResultOfItsOwnLookup() {
        lookups.routeRequest(new TestRequest(1).toRow(CALLER), client, 77);
        lookups.routeRequest(new TestRequest(1).toRow(CALLER), client, 78);

        answerAttempt(1, 6);
        answerAttempt(0, 5);
        answerAttempt(2, 60);
        answerAttempt(3, 50);

        assertRequests(2, 2, 6, 5);
        assertThat(answers).containsExactly("78: 60", "77: 50");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void routesTheUnchangedWriteAtOnceIfItsLookupFails(boolean mayHaveApplied) {
        lookups.routeRequest(new TestRequest(1).toRow(CALLER), client, 77);

        dispatcher.sendReply(
                attempts.getFirst().sink(), attempts.getFirst().callId(), new Reply.Failed(mayHaveApplied));
        answerAttempt(0, 5);
        answerAttempt(1, 10);

        assertRequests(2, 1);
        assertThat(answers).containsExactly("77: 10");
    }

    @Test
    void routesARequestWithoutALookupAtOnce() {
        lookups.routeRequest(new TestRequest(3).toRow(CALLER), client, 77);

        assertRequests(3);
    }

    private void answerAttempt(int index, int value) {
        dispatcher.sendRow(attempts.get(index).sink(), attempts.get(index).callId(), new TestResponse(value).toRow());
    }

    private void assertRequests(Integer... values) {
        assertThat(attempts)
                .map(Attempt::request)
                .isEqualTo(List.of(values).stream().map(TestRequest::new).toList());
        assertThat(attempts).map(Attempt::principal).containsOnly(CALLER);
    }

    @Override
    public boolean tryCreateRead(RequestRow write, Sharding sharding, RequestRow read) {
        read.copyFrom(new TestRequest(2).toRow(CALLER));
        read.setEnvelope(write.getPrincipal(), new TestRequest(2), 1);
        return write.decodeRequest(Stubs.PROTOCOL.getRequestFormat()).equals(new TestRequest(1));
    }

    @Override
    public void addResult(RequestRow write, ResponseRow result) {
        write.copyBodyFrom(new TestRequest(result.getInt(0)).toRow(Principal.OPERATOR));
    }

    @Override
    public void sendRow(long requestId, ResponseRow response) {
        answers.add(requestId + ": " + response.get(0));
    }

    @Override
    public void sendResponse(long requestId, MachineRequest request, MachineResponse response) {
        answers.add(requestId + ": " + response);
    }

    @Override
    public void executeRequest(RequestRow request, int sink, long callId) {
        attempts.add(new Attempt(
                request.decodeRequest(Stubs.PROTOCOL.getRequestFormat()), request.getPrincipal(), sink, callId));
    }

    @Override
    public void executeCall(int shard, Call call, Consumer<Reply> callback) {
        throw new AssertionError("unexpected call=" + call);
    }

    @Override
    public boolean hasQuorum() {
        return true;
    }

    @Override
    public boolean hasServingReplica() {
        return true;
    }

    @Override
    public WorkerCondition getCondition() {
        return WorkerCondition.HEALTHY;
    }

    @Override
    public boolean needsResolution(RequestRow write) {
        return false;
    }

    @Override
    public void resolveWrite(MachineRequest write, WriteCall call) {
        throw new AssertionError("unexpected write=" + write);
    }
}
