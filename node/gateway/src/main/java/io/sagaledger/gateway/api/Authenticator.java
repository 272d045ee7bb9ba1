package io.sagaledger.gateway.api;

import io.sagaledger.gateway.Tokens;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.BackendClient;
import io.sagaledger.gateway.operation.SettingsCache;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Resolves bearer tokens. A token created at another site may not have reached this node, so an unknown token is rejected
 * only after a confirmed settings read that started after the request arrived. One such read is in flight at a time and
 * serves all waiting requests. Confined to one event loop.
 */
final class Authenticator {
    private static final String SCHEME_PREFIX = "Bearer ";
    private static final int MAX_WAITING_REQUESTS = 4_096;

    private final byte[] operatorTokenHash;
    private final SettingsCache settings;
    private final BackendClient client;
    private List<WaitingRequest> waitingRequests = new ArrayList<>();
    private boolean readInFlight;

    private record WaitingRequest(String tokenHash, Consumer<Credential> onSuccess, Consumer<ApiException> onFailure) {}

    Authenticator(String operatorTokenHash, SettingsCache settings, BackendClient client) {
        this.operatorTokenHash = operatorTokenHash.getBytes(StandardCharsets.US_ASCII);
        this.settings = settings;
        this.client = client;
    }

    /** Calls one of the callbacks, possibly during this call. */
    void authenticateToken(
            @Nullable CharSequence authorization, Consumer<Credential> onSuccess, Consumer<ApiException> onFailure) {
        String header = Objects.toString(authorization, "");
        if (!header.regionMatches(true, 0, SCHEME_PREFIX, 0, SCHEME_PREFIX.length())) {
            onFailure.accept(
                    ApiException.of(ErrorCode.UNAUTHORIZED, "the header 'Authorization: Bearer TOKEN' is required"));
            return;
        }
        String tokenHash =
                Tokens.hashToken(header.substring(SCHEME_PREFIX.length()).strip());
        Credential credential = findCredential(tokenHash);
        if (credential != null) {
            onSuccess.accept(credential);
        } else if (waitingRequests.size() >= MAX_WAITING_REQUESTS) {
            onFailure.accept(
                    ApiException.of(ErrorCode.OVERLOADED, "too many requests with unknown tokens await verification"));
        } else {
            waitingRequests.add(new WaitingRequest(tokenHash, onSuccess, onFailure));
            readSettings();
        }
    }

    private @Nullable Credential findCredential(String tokenHash) {
        boolean operator = MessageDigest.isEqual(operatorTokenHash, tokenHash.getBytes(StandardCharsets.US_ASCII));
        Principal principal =
                operator ? Principal.OPERATOR : settings.getNewest().tokens().get(tokenHash);
        return principal == null ? null : new Credential(principal, tokenHash);
    }

    private void readSettings() {
        if (readInFlight || waitingRequests.isEmpty()) {
            return;
        }
        List<WaitingRequest> requests = waitingRequests;
        waitingRequests = new ArrayList<>();
        readInFlight = true;
        client.submitRequest(Principal.OPERATOR, new Request.GetSettings(true), response -> {
            readInFlight = false;
            readSettings();
            if (response instanceof Response.CurrentSettings current) {
                settings.recordSettings(current.settings());
            }
            ApiException failure = response instanceof Response.Problem problem
                    ? describeReadFailure(problem)
                    : ApiException.of(Credential.INVALID_TOKEN);
            requests.forEach(request -> completeRequest(request, failure));
        });
    }

    private void completeRequest(WaitingRequest request, ApiException failure) {
        Credential credential = findCredential(request.tokenHash());
        if (credential == null) {
            request.onFailure().accept(failure);
        } else {
            request.onSuccess().accept(credential);
        }
    }

    /** The waiting request was never forwarded, so its outcome is known even if the settings read timed out. */
    private static ApiException describeReadFailure(Response.Problem problem) {
        ErrorCode code = problem.code() == ErrorCode.OVERLOADED ? ErrorCode.OVERLOADED : ErrorCode.NO_QUORUM;
        return ApiException.of(
                code, "the bearer token is unknown to this node and cannot be verified: " + problem.detail());
    }
}
