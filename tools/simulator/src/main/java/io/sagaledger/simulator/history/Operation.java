package io.sagaledger.simulator.history;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.NodeProcess;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One attempt of a request, and its response. The times are logical: they order all submissions and responses. */
public final class Operation {
    private final Principal principal;
    private final Request request;
    private final SimulatedNode node;
    private final @Nullable NodeProcess process;
    private final long startTime;
    private long endTime = Long.MAX_VALUE;
    private @Nullable Response response;
    private boolean archiveFaulty;

    Operation(Principal principal, Request request, SimulatedNode node, long startTime) {
        this.principal = principal;
        this.request = request;
        this.node = node;
        this.process = node.findProcess();
        this.startTime = startTime;
    }

    public Principal getPrincipal() {
        return principal;
    }

    public boolean isWrite() {
        return request.getWorkClass().isWrite();
    }

    /** Returns whether this is a read of one shard that must reflect every acknowledged write. */
    public boolean isConfirmedRead() {
        return !isWrite() && !(request instanceof CutRequest) && request.confirmed();
    }

    public Request getRequest() {
        return request;
    }

    public @Nullable Response getResponse() {
        return response;
    }

    List<Response.Transfer> listTransfers() {
        return switch (response) {
            case Response.Transfer transfer -> List.of(transfer);
            case Response.EventPage page -> page.transfers();
            case Response.HoldPage page -> page.holds();
            case null, default -> List.of();
        };
    }

    List<Response.Account> listAccounts() {
        return switch (response) {
            case Response.Account account -> List.of(account);
            case Response.Accounts cut -> cut.accounts();
            case Response.AccountPage page -> page.accounts();
            case null, default -> List.of();
        };
    }

    /** Returns whether the operation is answered or has lost its connection. */
    public boolean isDone() {
        return response != null || process == null || !process.isAlive();
    }

    public boolean hasError(ErrorCode code) {
        return response instanceof Response.Problem problem && problem.code() == code;
    }

    /** Returns false if a client would repeat the request. */
    public boolean hasResult() {
        return response != null && !isRefused() && !hasError(ErrorCode.OUTCOME_UNKNOWN);
    }

    boolean isRefused() {
        return hasError(ErrorCode.OVERLOADED)
                || hasError(ErrorCode.CAPACITY_EXCEEDED)
                || hasError(ErrorCode.QUOTA_EXCEEDED)
                || hasError(ErrorCode.ARCHIVE_UNAVAILABLE)
                || hasError(ErrorCode.NO_QUORUM);
    }

    boolean isSuccessful() {
        return response != null && !(response instanceof Response.Problem);
    }

    boolean mayHaveEffect() {
        return process != null && (response == null || isSuccessful() || hasError(ErrorCode.OUTCOME_UNKNOWN));
    }

    long getStartTime() {
        return startTime;
    }

    long getEndTime() {
        return endTime;
    }

    /** Returns the time by which the effect is certain. An unconfirmed write can take effect at any later time. */
    long getEffectDeadline() {
        return isSuccessful() ? endTime : Long.MAX_VALUE;
    }

    void recordArchiveFault() {
        archiveFaulty = true;
    }

    /** Returns whether a request to the archive failed, or threads that read it stalled, before this got {@code ARCHIVE_UNAVAILABLE}. */
    boolean overlapsArchiveFault() {
        return archiveFaulty;
    }

    void recordResponse(Response newResponse, long time) {
        Invariant.ANSWERED_EXACTLY_ONCE.checkCondition(
                response == null, "%s got the second response %s", this, newResponse);
        response = newResponse;
        endTime = time;
    }

    @Override
    public String toString() {
        return "#%d %s by participantId=%d at %s -> %s"
                .formatted(startTime, request, principal.participantId(), node, response);
    }
}
