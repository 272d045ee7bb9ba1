package io.sagaledger.replica;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.engine.Answer;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Principal;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import java.util.List;
import java.util.function.Consumer;

/** Executes a router's call on one replica, or refuses it so that the router tries another. */
final class CallExecutor {
    private final Replica replica;
    private final WriteForwarder writes;
    private final ReadBarrierQueue reads;
    private final CutParticipant cuts;

    CallExecutor(Replica replica, WriteForwarder writes, ReadBarrierQueue reads, CutParticipant cuts) {
        this.replica = replica;
        this.writes = writes;
        this.reads = reads;
        this.cuts = cuts;
    }

    void executeCall(Call call, Consumer<Reply> callback) {
        if (!replica.isServing() && !(call instanceof Call.GetStatus) && !canReadLocally(call)) {
            callback.accept(Reply.Failed.NOT_SERVING);
            return;
        }
        switch (call) {
            case Call.Execute(Principal principal, Request request) -> executeRequest(principal, request, callback);
            case Call.OpenCut open -> reads.add(() -> callback.accept(cuts.openCut(open)), callback);
            case Call.CaptureCut capture -> cuts.captureCut(capture, callback);
            case Call.AwaitMessages(long[] sequences) -> cuts.awaitMessages(sequences, callback);
            case Call.GetStatus _ ->
                callback.accept(new Reply.Executed(new Response.SiteStatus(List.of(replica.getStatus()))));
        }
    }

    /** A replica that is cut off still answers reads that accept stale results. */
    private boolean canReadLocally(Call call) {
        GroupStatus status = replica.getGroupStatus();
        return call.isLocalRead() && !status.hasQuorum() && !status.recovering() && !replica.isInstallingSnapshot();
    }

    private void executeRequest(Principal principal, Request request, Consumer<Reply> callback) {
        switch (request) {
            case Request.Write write -> writes.submitWrite(principal, write, callback);
            case Request.Read read when read.confirmed() -> executeConfirmedRead(principal, read, callback);
            case Request.Read read -> executeLocalRead(principal, read, callback);
            default -> throw new MalformedDataException("request=%s does not execute on one shard".formatted(request));
        }
    }

    private void executeConfirmedRead(Principal principal, Request.Read read, Consumer<Reply> callback) {
        reads.add(read, () -> sendAnswer(replica.getMachine().executeRead(principal, read), callback), callback);
    }

    /** A stale replica may not have applied the creation of the token, so only a confirmed read may reject it. */
    private void executeLocalRead(Principal principal, Request.Read read, Consumer<Reply> callback) {
        Answer answer = replica.getMachine().executeRead(principal, read);
        if (!isUnauthorized(answer)) {
            sendAnswer(answer, callback);
        } else if (replica.isServing()) {
            executeConfirmedRead(principal, read, callback);
        } else {
            callback.accept(Reply.Failed.NOT_SERVING);
        }
    }

    private static boolean isUnauthorized(Answer answer) {
        return answer instanceof Answer.Ready(Response.Problem problem) && problem.code() == ErrorCode.UNAUTHORIZED;
    }

    private void sendAnswer(Answer answer, Consumer<Reply> callback) {
        replica.getAnswers().resolveAnswer(answer, response -> callback.accept(new Reply.Executed(response)), callback);
    }
}
