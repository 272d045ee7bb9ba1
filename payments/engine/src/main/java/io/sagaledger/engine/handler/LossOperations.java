package io.sagaledger.engine.handler;

import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.model.Counterparty;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.model.operation.loss.EndLossBooking;
import io.sagaledger.model.operation.loss.ListLosses;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the losses of this shard, and records how the operator books them to accounts. */
record LossOperations(MachineState state) {
    ApplyResult listLosses(Caller caller, ListLosses request) {
        Stream<Losses.Transfer> losses = state.losses.captureListedLosses();
        Settings settings = state.settings.getSettings();
        int shardCount = state.context.getSharding().shardCount();
        Principal principal = caller.principal();
        return caller.readInBulk(_ -> createPage(
                selectFirstLosses(
                        losses.filter(transfer -> transfer.id().sequence() >= request.firstSequence())
                                .filter(transfer -> principal.canAccess(transfer.payerParticipantId())
                                        || principal.canAccess(transfer.payeeParticipantId())),
                        request.limit() + 1),
                request,
                settings,
                shardCount));
    }

    /** Returns, sorted, the losses with the lowest {@code sequenceCount} sequences. The heap holds no others. */
    static List<Losses.Transfer> selectFirstLosses(Stream<Losses.Transfer> losses, int sequenceCount) {
        TreeMap<Long, List<Losses.Transfer>> lossesBySequence = new TreeMap<>();
        losses.forEach(loss -> {
            lossesBySequence
                    .computeIfAbsent(loss.id().sequence(), _ -> new ArrayList<>())
                    .add(loss);
            if (lossesBySequence.size() > sequenceCount) {
                lossesBySequence.pollLastEntry();
            }
        });
        return lossesBySequence.values().stream()
                .flatMap(List::stream)
                .sorted(Losses.Transfer.ORDER)
                .toList();
    }

    private static Response createPage(
            List<Losses.Transfer> transfers, ListLosses request, Settings settings, int shardCount) {
        List<Losses.Listing> page = new ArrayList<>();
        for (Losses.Transfer transfer : transfers) {
            long sequence = transfer.id().sequence();
            // A cursor cannot point between two losses with the same sequence.
            if (page.size() >= request.limit()
                    && sequence != page.getLast().transfer().id().sequence()) {
                return new Response.LossPage(page, ListLosses.encodeCursor(request.shard(), sequence, shardCount));
            }
            page.add(new Losses.Listing(
                    transfer,
                    findName(settings, transfer.payerParticipantId()),
                    findName(settings, transfer.payeeParticipantId())));
        }
        return new Response.LossPage(page, 0);
    }

    private static @Nullable String findName(Settings settings, int participantId) {
        Settings.Participant participant = settings.participantsById().get(participantId);
        return participant == null ? null : participant.name();
    }

    ApplyResult beginBooking(Caller caller, BeginLossBooking request) {
        TransferId id = request.id();
        Loss loss = findLoss(id);
        if (loss == null || !(loss.isListed() || loss.state() == Loss.State.BOOKED)) {
            return createRefusal(ErrorCode.TRANSFER_NOT_FOUND, id, "is not listed");
        }
        if (loss.state() == Loss.State.BOOKING || loss.state() == Loss.State.BOOKED) {
            return describeBooking(loss);
        }
        if (loss.state() != Loss.State.OPEN
                || state.losses.isReconciling(loss)
                || state.sagas.findByKeyHash(id.keyHash()) != null) {
            return createRefusal(ErrorCode.INVALID_STATE, id, "is being repaired by a retry or a repeated credit");
        }
        Losses.Transfer transfer = loss.transfer();
        long account = request.account() == 0 ? transfer.payer() : request.account();
        if (account == 0 || (request.account() != 0 && !request.currency().equals(transfer.currency()))) {
            return new ApplyResult.Ready(Response.Problem.ofInvalidField(
                    Field.ACCOUNT.getName(),
                    account == 0
                            ? "account is required, because the payer of loss id=%s is unknown"
                                    .formatted(id.toApiString())
                            : "account=%d has currency=%s, expected %s"
                                    .formatted(account, request.currency(), transfer.currency())));
        }
        Loss booking = loss.withState(Loss.State.BOOKING, account);
        state.losses.putLoss(booking);
        return describeBooking(booking);
    }

    ApplyResult endBooking(Caller caller, EndLossBooking request) {
        Loss loss = findLoss(request.id());
        if (loss == null) {
            return createRefusal(ErrorCode.TRANSFER_NOT_FOUND, request.id(), "is not listed");
        }
        if (loss.state() == Loss.State.BOOKING && createBookingKey(loss).equals(request.key())) {
            if (request.completed()) {
                state.ledger.writeOffIssued(
                        loss.transfer().currency(), loss.transfer().getMissingAmount());
            }
            loss = request.completed()
                    ? loss.withState(Loss.State.BOOKED, loss.stateValue())
                    : loss.withState(Loss.State.OPEN, 0);
            state.losses.putLoss(loss);
        }
        return describeBooking(loss);
    }

    /** An id has two losses if a further recovery loses the credit after the operator has begun to book the debit. */
    private @Nullable Loss findLoss(TransferId id) {
        Loss debit = state.losses.findLoss(id, true);
        Loss credit = state.losses.findLoss(id, false);
        return credit == null || (debit != null && debit.isListed()) ? debit : credit;
    }

    private ApplyResult describeBooking(Loss loss) {
        Losses.Transfer transfer = loss.transfer();
        Counterparty counterparty = state.context.getRules().countsBookingsInPositions()
                        && transfer.payeeParticipantId() != Response.Transfer.UNKNOWN_PARTICIPANT
                ? new Counterparty(transfer.payee(), transfer.payeeParticipantId())
                : null;
        return new ApplyResult.Ready(new Response.LossBooking(
                loss.stateValue(), createBookingKey(loss), transfer.getMissingAmount(), counterparty));
    }

    /** A declined attempt keeps its key, so each attempt needs another. */
    private static String createBookingKey(Loss loss) {
        return (loss.transfer().debitMissing() ? "lost-debit-" : "lost-credit-")
                + loss.transfer().id().toApiString() + "-" + loss.bookingCount();
    }

    private static ApplyResult createRefusal(ErrorCode code, TransferId id, String condition) {
        return new ApplyResult.Ready(new Response.Problem(code, "loss id=" + id.toApiString() + " " + condition));
    }
}
