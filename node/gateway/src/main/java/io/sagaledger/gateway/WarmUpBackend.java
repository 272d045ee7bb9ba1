package io.sagaledger.gateway;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.AccountControls;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.audit.RecordAction;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.ClientSink;
import java.util.List;
import java.util.concurrent.Executor;

/** Answers the requests of {@link WarmUp} with samples, after the encodings that a call to another node uses. */
final class WarmUpBackend implements Backend {
    private static final Settings SETTINGS = Settings.EMPTY
            .withParticipant(new Settings.Participant(1, "payer", null, ""))
            .withParticipant(new Settings.Participant(2, "payee", null, ""));

    @Override
    public RequestChannel openChannel(Executor eventLoop, ClientSink receiver) {
        return (row, requestId) -> {
            var response = new ResponseRow();
            ResponseCodec.tryEncodeRow(executeRequest((Request) row.decodeRequest(RequestFormat.INSTANCE)), response);
            eventLoop.execute(() -> receiver.sendRow(requestId, response));
        };
    }

    private static Response executeRequest(Request request) {
        ByteWriter writer = new ByteWriter();
        request.writeTo(writer);
        ResponseCodec.writeResponse(createSample(request), writer);
        ByteReader reader = new ByteReader(writer.toByteArray());
        Operations.readRequest(reader);
        return ResponseCodec.readResponse(reader);
    }

    private static Response createSample(Request request) {
        if (request instanceof GetAccount) {
            return new Response.Account(
                    1_234_567, "EUR", 1, 10_000, 0, 1, AccountControls.NONE, AccountControls.NONE, "bank", 1, 0);
        }
        long nowMillis = System.currentTimeMillis();
        return new Response.Transfer(
                new TransferId(1, nowMillis, nowMillis),
                TransferKind.TRANSFER,
                new PackedKey(nowMillis, nowMillis, null),
                1_234_567,
                7_654_321,
                1,
                2,
                100,
                1,
                "EUR",
                TransferState.COMPLETED,
                100,
                null,
                nowMillis,
                null,
                null,
                List.of(new Step(Step.Name.HOLD, 0, 1, nowMillis)),
                TransferAttributes.NONE,
                false,
                1);
    }

    @Override
    public Settings getSettings() {
        return SETTINGS;
    }

    @Override
    public long getLogTimeMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public ClusterView getClusterView() {
        return new ClusterView(true, List.of());
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public boolean isCaughtUp() {
        return true;
    }

    @Override
    public MetricSnapshots collectMetrics() {
        return MetricSnapshots.of();
    }

    @Override
    public List<ExtraRoute> getExtraRoutes() {
        return List.of();
    }

    @Override
    public void recordActionLater(RecordAction action) {
        // The warm-up calls no extra route.
    }
}
