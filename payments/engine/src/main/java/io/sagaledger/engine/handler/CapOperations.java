package io.sagaledger.engine.handler;

import com.carrotsearch.hppc.procedures.LongLongProcedure;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.BranchCapture;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExposureTable;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.ParticipantRows;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.GetExposures;
import io.sagaledger.model.operation.cap.ListSettlements;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.MachineResponse;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Books and lists settlements on their participant's pool shard, and reads exposures at a cut. */
public record CapOperations(MachineState state) {
    /** Leaves enough of the range of a long for the other terms of an exposure. */
    private static final long MAX_SETTLED_AMOUNT = 1L << 61;

    ApplyResult bookSettlement(Caller caller, BookSettlement request) {
        Settings.Participant participant =
                state.settings.getSettings().participants().get(request.name());
        if (participant == null) {
            return new ApplyResult.Ready(Problems.createParticipantNotFound(request.name()));
        }
        Settlement original = findOriginal(request);
        if (original != null) {
            return new ApplyResult.Ready(
                    request.isRetryOf(original)
                            ? new Response.BookedSettlement(request.name(), original)
                            : new Response.Problem(
                                    ErrorCode.IDEMPOTENCY_KEY_REUSED,
                                    "key=%s was used for another settlement of participant=%s"
                                            .formatted(request.key(), request.name())));
        }
        Response.Problem problem = validateSettlement(request, participant.id());
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        var settlement = new Settlement(
                participant.id(),
                request.key(),
                request.currency(),
                request.window(),
                request.amount(),
                state.context.getTimeMillis());
        return switch (state.caps.pools.bookSettlement(settlement)) {
            case GRANTED -> new ApplyResult.Ready(new Response.BookedSettlement(request.name(), settlement));
            case UNDECIDED -> ApplyResult.Resubmit.AFTER_OTHER_SHARDS;
            case DECLINED ->
                new ApplyResult.Ready(new Response.Problem(
                        ErrorCode.NET_DEBIT_CAP_EXCEEDED,
                        "A payout of %d exceeds the headroom of participant=%s in currency=%s. The request had no effect."
                                .formatted(-request.amount(), request.name(), request.currency())));
        };
    }

    /** Returns the settlement that has the key of {@code request}, or null. */
    @Nullable
    Settlement findOriginal(BookSettlement request) {
        Settings.Participant participant =
                state.settings.getSettings().participants().get(request.name());
        return participant == null ? null : state.caps.settlements.findSettlement(participant.id(), request.key());
    }

    private Response.@Nullable Problem validateSettlement(BookSettlement request, int participantId) {
        Response.Problem problem =
                PutCap.checkCurrency(state.settings.getSettings(), participantId, request.currency());
        if (problem != null) {
            return problem;
        }
        int openWindow = state.context.getWindows().getOpenWindow();
        if (request.window() > openWindow) {
            return Response.Problem.ofInvalidField(
                    Field.WINDOW.getName(),
                    "window=%d follows the open window %d".formatted(request.window(), openWindow));
        }
        long windowAmount =
                state.caps.settlements.sumWindowAmounts(participantId, request.currency(), request.window());
        if (state.context.getRules().settlesWindowsOnce()
                && Long.signum(windowAmount) == Long.signum(request.amount())) {
            return new Response.Problem(
                    ErrorCode.INVALID_STATE,
                    "window=%d of participant=%s is already settled with amount=%d in currency=%s. To replace that, first book its opposite."
                            .formatted(request.window(), request.name(), windowAmount, request.currency()));
        }
        long settledAmount =
                state.caps.settlements.getSettledAmount(NetDebitCap.toId(participantId, request.currency()));
        if (Math.abs(settledAmount + request.amount()) > MAX_SETTLED_AMOUNT) {
            return Response.Problem.ofInvalidField(
                    Field.AMOUNT.getName(),
                    "amount=%d would take the settled total %d beyond 2^61".formatted(request.amount(), settledAmount));
        }
        return KeyLookup.checkPortable(PackedKey.of(request.key()));
    }

    ApplyResult listSettlements(Caller caller, ListSettlements request) {
        Settings settings = state.settings.getSettings();
        Response.Problem problem = Authorizer.checkParticipant(settings, caller.principal(), request.name());
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        int participantId = settings.getParticipant(request.name()).id();
        long count = state.caps.settlements.getSettlementCount(participantId);
        long endIndex = Math.min(count, request.skippedCount() + request.limit());
        List<Settlement> page = LongStream.range(request.skippedCount(), endIndex)
                .mapToObj(index -> state.caps.settlements.getSettlement(participantId, index))
                .toList();
        return new ApplyResult.Ready(
                new Response.SettlementPage(request.name(), page, endIndex < count ? endIndex : 0));
    }

    /** The control shard supplies the caps and the names, and each account shard its part of the other terms. */
    ApplyResult captureExposures(Caller caller, GetExposures query) {
        Settings settings = state.settings.getSettings();
        return Authorizer.readForParticipant(settings, caller.principal(), query.participant(), participant -> {
            var table = new ExposureTable();
            int participantId = participant == null ? Response.Positions.ALL_PARTICIPANTS : participant.id();
            Function<ExposureTable.Term, LongLongProcedure> adder =
                    term -> (capId, amount) -> table.addTerm(capId, term, amount);
            if (state.context.getShard() == state.context.getSharding().getControlShard()) {
                Map<Long, NetDebitCap> caps =
                        participant == null ? settings.caps() : NetDebitCap.selectCaps(settings.caps(), participantId);
                caps.forEach((capId, cap) -> table.addTerm(capId, ExposureTable.Term.CAP, cap.amount() + 1));
            }
            state.caps.allowances.forEachReservedAmount(participantId, adder.apply(ExposureTable.Term.RESERVED));
            state.sumPositions(participantId)
                    .forEachNetSentAmount((amount, capId) -> table.addNetSentAmount(capId, amount));
            state.caps.settlements.forEachSettledAmount(participantId, adder.apply(ExposureTable.Term.SETTLED));
            return new Response.Exposures(new ParticipantReports(state)
                    .addNames(
                            participant == null ? settings.participants().values() : List.of(participant),
                            table.copyRows()));
        });
    }

    /** {@code groupMovements} are those of committed groups that the parts do not include yet. */
    public static Response combineExposures(
            List<MachineResponse> parts, Stream<BranchCapture.Movement> groupMovements) {
        var table = new ExposureTable();
        parts.forEach(part -> table.addRows(((Response.Exposures) part).rows().values()));
        groupMovements
                .filter(movement ->
                        !movement.credit() && movement.payerParticipantId() != movement.payeeParticipantId())
                .forEach(debit -> {
                    long payerCapId = NetDebitCap.toId(debit.payerParticipantId(), debit.currency());
                    long payeeCapId = NetDebitCap.toId(Math.max(0, debit.payeeParticipantId()), debit.currency());
                    table.addTerm(payerCapId, ExposureTable.Term.RESERVED, -debit.amount());
                    table.addTerm(payerCapId, ExposureTable.Term.NET_SENT, debit.amount());
                    table.addTerm(payeeCapId, ExposureTable.Term.NET_SENT, -debit.amount());
                });
        return new Response.Exposures(new ParticipantRows(
                ((Response.Exposures) parts.getLast()).rows().namesById(), table.copyRows()));
    }
}
