package io.sagaledger.replica;

import io.sagaledger.engine.Answer;
import io.sagaledger.model.Response;
import java.util.function.Consumer;

/** Turns the state machine's answers into responses, reading the history in the background where they need it. */
final class AnswerResolver {
    private final ShardStore store;
    private final IdMap<Consumer<Reply>> openReads = new IdMap<>();
    private long lastReadId;

    AnswerResolver(ShardStore store) {
        this.store = store;
    }

    /** Passes the response of {@code answer} to {@code onResponse}, or fails the call if the history cannot be read. */
    void resolveAnswer(Answer answer, Consumer<Response> onResponse, Consumer<Reply> onFailure) {
        switch (answer) {
            case Answer.Ready(Response response) -> onResponse.accept(response);
            case Answer.Retry _ -> onFailure.accept(Reply.Failed.NOT_SERVING);
            case Answer.Deferred deferred -> {
                long readId = ++lastReadId;
                openReads.add(readId, onFailure);
                store.readHistory(
                        deferred.task(),
                        response -> finishRead(readId, () -> onResponse.accept(response)),
                        () -> finishRead(readId, () -> onFailure.accept(Reply.Failed.INTERRUPTED)));
            }
        }
    }

    /** Fails the open reads, because a closed store runs no callback. */
    void interruptAll() {
        openReads.removeIf(_ -> true).forEach(callback -> callback.accept(Reply.Failed.INTERRUPTED));
    }

    private void finishRead(long readId, Runnable callback) {
        if (openReads.remove(readId) != null) {
            callback.run();
        }
    }
}
