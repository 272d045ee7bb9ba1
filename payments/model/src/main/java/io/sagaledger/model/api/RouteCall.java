package io.sagaledger.model.api;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.View;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One call of a route. Its handler ends it exactly once. Callbacks run later, on the handler's thread. */
public interface RouteCall {
    Principal getPrincipal();

    void submitRequest(Principal principal, Request request, Consumer<Response> callback);

    /** Submits {@code request} as the caller, and ends the call with its response. */
    void submitRequest(Request request);

    /** Passes the response to {@code write} to {@code callback} if the call's key is in use for its target, and otherwise null. It never applies {@code write}. */
    default void findKeyedResponse(Request.Fenceable write, Consumer<@Nullable Response> callback) {
        callback.accept(null);
    }

    /** Ends the call. */
    void sendView(View view);

    /**
     * Runs {@code task}, which reads {@code shardCount} shards at once, when the caller's other such calls leave room until this one ends.
     * If that wait times out, the call ends with {@code overloaded} instead, so it must have had no effect yet.
     */
    default void runFanOut(int shardCount, Runnable task) {
        task.run();
    }

    /**
     * Sets what runs instead of ending the call with {@code overloaded}: once at once, and repeatedly in a batch that waits. It serves a
     * call whose requests contain the results of its earlier ones, which can be the cause of the refusal.
     */
    default void setRestartAction(Runnable restartAction) {}

    /**
     * Submits the reads {@code requests} together as the caller, through {@link #runFanOut} if there are several. {@code callback} gets
     * their responses in that order, at once if there are none.
     */
    default void submitRequests(List<? extends Request> requests, Consumer<List<Response>> callback) {
        if (requests.isEmpty()) {
            callback.accept(List.of());
        } else if (requests.size() == 1) {
            collectResponses(requests, callback);
        } else {
            runFanOut(requests.size(), () -> collectResponses(requests, callback));
        }
    }

    private void collectResponses(List<? extends Request> requests, Consumer<List<Response>> callback) {
        Response[] responses = new Response[requests.size()];
        int[] pendingCount = {responses.length};
        for (int index = 0; index < responses.length; index++) {
            int requestIndex = index;
            submitRequest(getPrincipal(), requests.get(index), response -> {
                responses[requestIndex] = response;
                if (--pendingCount[0] == 0) {
                    callback.accept(List.of(responses));
                }
            });
        }
    }

    /** Submits a read or write of the settings, and ends the call with its refusal or with the view of its excerpt. */
    default void submitSettingsRequest(Request request, Function<Settings, View> viewFactory) {
        submitRequest(
                getPrincipal(),
                request,
                response -> sendView(
                        response instanceof Response.SettingsExcerpt(Settings excerpt)
                                ? viewFactory.apply(excerpt)
                                : response));
    }
}
