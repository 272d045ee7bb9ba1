package io.sagaledger.engine.handler;

import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.BranchCapture;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.ParticipantRows;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.account.GetUsage;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Captures this shard's part of each report on participants, and combines the parts of all shards. */
public record ParticipantReports(MachineState state) {
    ApplyResult capturePositions(Caller caller, GetPositions query) {
        Settings settings = state.settings.getSettings();
        return Authorizer.readForParticipant(settings, caller.principal(), query.participant(), participant -> {
            int participantId = participant == null ? Response.Positions.ALL_PARTICIPANTS : participant.id();
            return new Response.Positions(
                    state.context.getTimeMillis(),
                    participantId,
                    addNames(
                            participant == null ? settings.participants().values() : List.of(participant),
                            state.sumPositions(participantId).copyRows()));
        });
    }

    /** {@code groupMovements} are those of committed groups that the parts do not include yet. */
    public static Response combinePositions(
            List<MachineResponse> parts, Stream<BranchCapture.Movement> groupMovements) {
        PositionTable table = new PositionTable();
        long timeMillis = 0;
        for (MachineResponse part : parts) {
            table.addRows(((Response.Positions) part).rows().values());
            timeMillis = Math.max(timeMillis, ((Response.Positions) part).timeMillis());
        }
        groupMovements
                .filter(movement -> !movement.credit())
                .forEach(debit -> table.addPayment(
                        debit.payerParticipantId(),
                        Math.max(0, debit.payeeParticipantId()),
                        CurrencyCodes.toNumber(debit.currency()),
                        debit.amount(),
                        debit.fee()));
        var last = (Response.Positions) parts.getLast();

        return new Response.Positions(
                timeMillis,
                last.participantId(),
                new ParticipantRows(last.rows().namesById(), table.copyRows(last.participantId())));
    }

    /** A saga lives on its payer's shard, so only a participant with accounts here has any. */
    ApplyResult captureUsage(Caller caller, GetUsage query) {
        LongArrayList values = new LongArrayList();
        state.ledger.forEachAccountCount((participantId, accountCount) -> values.add(
                participantId,
                accountCount,
                state.sagas.getUsage().getSagaCounts().get(participantId),
                0));
        state.aliases
                .getCounts()
                .forEachAmount((participantId, aliasCount) -> values.add(participantId, 0, 0, aliasCount));
        return new ApplyResult.Ready(new Response.Usage(
                addNames(state.settings.getSettings().participants().values(), values.toArray())));
    }

    /** The result has a row for the operator and for every participant. */
    public static Response combineUsage(List<MachineResponse> parts) {
        Map<Integer, String> namesById =
                ((Response.Usage) parts.getLast()).rows().namesById();
        IntLongHashMap accountCounts = new IntLongHashMap(namesById.size());
        IntLongHashMap sagaCounts = new IntLongHashMap(namesById.size());
        IntLongHashMap aliasCounts = new IntLongHashMap(namesById.size());
        for (MachineResponse part : parts) {
            long[] values = ((Response.Usage) part).rows().values();
            for (int offset = 0; offset < values.length; offset += Response.Usage.COLUMN_COUNT) {
                accountCounts.addTo((int) values[offset], values[offset + 1]);
                sagaCounts.addTo((int) values[offset], values[offset + 2]);
                aliasCounts.addTo((int) values[offset], values[offset + 3]);
            }
        }
        LongArrayList sums = new LongArrayList();
        Stream.concat(Stream.of(Principal.OPERATOR.participantId()), namesById.keySet().stream())
                .mapToInt(Integer::intValue)
                .forEach(id -> sums.add(id, accountCounts.get(id), sagaCounts.get(id), aliasCounts.get(id)));
        return new Response.Usage(new ParticipantRows(namesById, sums.toArray()));
    }

    ParticipantRows addNames(Collection<Settings.Participant> participants, long[] values) {
        boolean control =
                state.context.getShard() == state.context.getSharding().getControlShard();
        return new ParticipantRows(
                control
                        ? participants.stream()
                                .collect(Collectors.toMap(Settings.Participant::id, Settings.Participant::name))
                        : Map.of(),
                values);
    }
}
