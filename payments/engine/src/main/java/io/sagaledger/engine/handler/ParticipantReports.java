package io.sagaledger.engine.handler;

import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.ParticipantRows;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.MachineResponse;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Captures this shard's part of each report on participants, and combines the parts of all shards. */
public record ParticipantReports(MachineState state) {
    ApplyResult capturePositions(Caller caller, GetPositions query) {
        Settings settings = state.settings.getSettings();
        PositionTable table = state.ledger.getPositions();
        return Authorizer.readForParticipant(
                settings,
                caller.principal(),
                query.participant(),
                participant -> new Response.Positions(
                        state.context.getTimeMillis(),
                        participant == null
                                ? addNames(settings.participants().values(), table.copyRows())
                                : addNames(List.of(participant), table.copyRows(participant.id()))));
    }

    public static Response combinePositions(List<MachineResponse> parts) {
        PositionTable table = new PositionTable();
        long timeMillis = 0;
        for (MachineResponse part : parts) {
            table.addRows(((Response.Positions) part).rows().values());
            timeMillis = Math.max(timeMillis, ((Response.Positions) part).timeMillis());
        }
        Map<Integer, String> namesById =
                ((Response.Positions) parts.getLast()).rows().namesById();
        return new Response.Positions(timeMillis, new ParticipantRows(namesById, table.copyRows()));
    }

    private ParticipantRows addNames(Collection<Settings.Participant> participants, long[] values) {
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
