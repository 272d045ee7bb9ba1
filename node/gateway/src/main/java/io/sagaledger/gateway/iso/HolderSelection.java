package io.sagaledger.gateway.iso;

import io.sagaledger.iso20022.IncomingMessage;
import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.PaymentReference;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExpectedPayment;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects the payment that a transaction means among those that have had its {@code TxId}, which a bank may use again after the key period. */
final class HolderSelection {
    /** Bounds the reads of one transaction. Older holders are not considered. */
    private static final int MAX_HOLDER_COUNT = 32;

    /** The error of a bank's clock. It also exceeds the duration of a payment. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(5);

    /** The extreme time zones are 14 hours ahead of UTC and 12 hours behind it. */
    private static final Duration MAX_ZONE_LEAD = Duration.ofHours(14);

    private static final Duration MAX_ZONE_LAG = Duration.ofHours(12);

    private final PaymentReference payment;
    private final ExpectedPayment expected;
    private final Duration keyPeriod;

    /** A verdict or a status request concerns the payment of its time, whereas a return or a recall can follow months later. */
    private final boolean concernsLatest;

    /** The range in which the message was created. */
    private final long minCreationMillis;

    private final long maxCreationMillis;
    private final List<Response.Transfer> holders = new ArrayList<>();

    HolderSelection(IncomingMessage message, PaymentReference payment, ExpectedPayment expected, Duration keyPeriod) {
        this.payment = payment;
        this.expected = expected;
        this.keyPeriod = keyPeriod;
        concernsLatest = message.type() == MessageType.STATUS_REPORT || message.type() == MessageType.STATUS_REQUEST;
        if (message.creationTime() == null) {
            minCreationMillis = Long.MIN_VALUE;
            maxCreationMillis = Long.MAX_VALUE;
        } else {
            long creationMillis = message.creationTime().toEpochMilli();
            boolean hasOffset = message.hasTimeOffset();
            minCreationMillis =
                    creationMillis - CLOCK_TOLERANCE.toMillis() - (hasOffset ? 0 : MAX_ZONE_LEAD.toMillis());
            maxCreationMillis = creationMillis + CLOCK_TOLERANCE.toMillis() + (hasOffset ? 0 : MAX_ZONE_LAG.toMillis());
        }
    }

    /** Adds {@code holder}, and returns whether no older holder of a claim can change the selection. */
    boolean addHolder(Response.Transfer holder) {
        if (holders.stream().noneMatch(known -> known.id().equals(holder.id()))) {
            holders.add(holder);
        }
        long previousEndMillis = holder.getStartMillis() - keyPeriod.toMillis() + CLOCK_TOLERANCE.toMillis();
        boolean isLatest = concernsLatest && precedesMessage(holder) && previousEndMillis < minCreationMillis;
        return holders.size() >= MAX_HOLDER_COUNT
                || (expected.findMismatch(holder) == null
                        && (expected.uetr() == null ? isLatest : expected.hasUetrOf(holder)));
    }

    List<Response.Transfer> getHolders() {
        return holders;
    }

    /** Returns the payment, or why none can be selected. Returns null if there is no holder. */
    @Nullable
    Response selectHolder() {
        List<Response.Transfer> candidates = holders.stream()
                .filter(holder -> expected.findMismatch(holder) == null)
                .sorted(Comparator.comparingLong(Response.Transfer::getStartMillis)
                        .reversed())
                .toList();
        if (candidates.isEmpty()) {
            return holders.isEmpty() ? null : expected.findMismatch(holders.getFirst());
        }
        candidates = preferMatches(candidates, expected::hasUetrOf);
        candidates = preferMatches(candidates, this::precedesMessage);
        candidates = preferMatches(candidates, this::hasOriginalMessageId);
        if (candidates.size() == 1 || (concernsLatest && hasEndedBeforeMessage(candidates.get(1)))) {
            return candidates.getFirst();
        }
        return new Response.Problem(
                ErrorCode.INVALID_REQUEST,
                "the payments with id=%s and id=%s both have transaction_id=%s; add the ClrSysRef or the UETR of one"
                        .formatted(
                                candidates.get(0).id().toApiString(),
                                candidates.get(1).id().toApiString(),
                                payment.getTransactionId()),
                "OrgnlTxId");
    }

    private static List<Response.Transfer> preferMatches(
            List<Response.Transfer> candidates, Predicate<Response.Transfer> filter) {
        List<Response.Transfer> matches = candidates.stream().filter(filter).toList();
        return matches.isEmpty() ? candidates : matches;
    }

    private boolean precedesMessage(Response.Transfer holder) {
        return holder.getStartMillis() <= maxCreationMillis;
    }

    private boolean hasEndedBeforeMessage(Response.Transfer holder) {
        return holder.state().isTerminal() && holder.steps().getLast().timeMillis() < minCreationMillis;
    }

    /** Another id contradicts nothing, because the sender may have repeated its payment in another message. */
    private boolean hasOriginalMessageId(Response.Transfer holder) {
        IsoData iso = holder.attributes().iso();
        return iso != null
                && payment.message() != null
                && payment.message().id().equals(iso.messageId());
    }
}
