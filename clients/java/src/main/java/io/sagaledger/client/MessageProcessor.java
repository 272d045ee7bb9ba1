package io.sagaledger.client;

import io.sagaledger.client.MessageHandler.Verdict;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Passes the messages of all streams to a handler, without repetitions, requests of old epochs and requests after the outcome. Thread-safe. */
final class MessageProcessor {
    /** A transfer is remembered for one to two of these intervals after its last message. */
    static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final CompletableFuture<?> PROCESSED = CompletableFuture.completedFuture(true);

    /** After a forced recovery, a retry with other terms can get the id of a lost transfer. */
    private record TransferKey(String id, String deadline, long payee, long amount) {}

    /** A participant that holds both accounts gets a notice for each, and only the payer's has a key. */
    private record NoticeKey(Message.Type type, boolean forPayer) {}

    private static final class Review {
        final Map<Message.Type, Request> requests = new EnumMap<>(Message.Type.class);
        final Map<NoticeKey, CompletableFuture<?>> notices = HashMap.newHashMap(1);
    }

    /** One step's request of the highest epoch, and the handler's answer. */
    private static final class Request {
        Message message;
        BiConsumer<Message, Verdict> verdictSender;
        boolean deciding;

        @Nullable
        Verdict verdict;

        Request(Message message, BiConsumer<Message, Verdict> verdictSender) {
            this.message = message;
            this.verdictSender = verdictSender;
        }
    }

    private final MessageHandler handler;

    private final Consumer<Throwable> failureListener;
    private final Executor executor;
    private final LongSupplier nanoClock;
    private Map<TransferKey, Review> reviews = new HashMap<>();
    private Map<TransferKey, Review> previousReviews = new HashMap<>();
    private long rotationNanos;

    MessageProcessor(
            MessageHandler handler, Consumer<Throwable> failureListener, Executor executor, LongSupplier nanoClock) {
        this.handler = handler;

        this.failureListener = failureListener;
        this.executor = executor;
        this.nanoClock = nanoClock;
        rotationNanos = nanoClock.getAsLong();
    }

    /** Returns a future that completes when {@code message} may be acknowledged, and never if the handler fails. */
    synchronized CompletableFuture<?> processMessage(Message message, BiConsumer<Message, Verdict> verdictSender) {
        Review review = getOrCreateReview(message);
        if (message.type().isNotice()) {
            return review.notices.computeIfAbsent(
                    new NoticeKey(message.type(), message.key() != null), key -> startRecording(message));
        }
        Request request = review.requests.get(message.type());
        if (review.notices.isEmpty() && (request == null || message.epoch() > request.message.epoch())) {
            Request current =
                    review.requests.computeIfAbsent(message.type(), type -> new Request(message, verdictSender));
            current.message = message;
            current.verdictSender = verdictSender;
            if (!current.deciding) {
                startDecision(current);
            }
        }
        return PROCESSED;
    }

    private CompletableFuture<?> startRecording(Message notice) {
        var recorded = new CompletableFuture<Boolean>();
        startTask(() -> {
            if (notice.type().isRecallNotice()) {
                handler.recordRecall(notice);
            } else {
                handler.recordOutcome(notice);
            }
            return recorded.complete(true);
        });
        return recorded;
    }

    private void startDecision(Request request) {
        Message asked = request.message;
        Verdict known = request.verdict;
        request.deciding = true;
        startTask(() -> {
            Verdict verdict = known != null ? known : handler.decideRequest(asked);
            Request newest = endDecision(request, asked, verdict);
            if (verdict != null) {
                newest.verdictSender.accept(newest.message, verdict);
            }
            return true;
        });
    }

    /** Returns a copy of the request of the highest epoch. */
    private synchronized Request endDecision(Request request, Message asked, @Nullable Verdict verdict) {
        request.deciding = false;
        request.verdict = verdict;
        if (verdict == null && request.message.epoch() > asked.epoch()) {
            startDecision(request);
        }
        return new Request(request.message, request.verdictSender);
    }

    private void startTask(Callable<?> task) {
        executor.execute(() -> {
            try {
                task.call();
            } catch (Exception | Error failure) {
                failureListener.accept(failure);
            }
        });
    }

    private Review getOrCreateReview(Message message) {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - rotationNanos >= RETENTION_NANOS) {
            rotationNanos = nowNanos;
            previousReviews = reviews;
            reviews = new HashMap<>();
        }
        return reviews.computeIfAbsent(
                new TransferKey(message.transferId(), message.deadline(), message.payee(), message.amount()), key -> {
                    Review previous = previousReviews.remove(key);
                    return previous == null ? new Review() : previous;
                });
    }
}
