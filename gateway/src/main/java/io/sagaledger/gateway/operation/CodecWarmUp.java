package io.sagaledger.gateway.operation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sagaledger.gateway.json.FieldParser;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.json.JsonOutput;
import io.sagaledger.gateway.json.LedgerJson;
import io.sagaledger.protocol.AccountStatus;
import io.sagaledger.protocol.Limits;
import io.sagaledger.protocol.Request;
import io.sagaledger.protocol.Response;
import io.sagaledger.protocol.Step;
import io.sagaledger.protocol.TransferId;
import io.sagaledger.protocol.TransferKind;
import io.sagaledger.protocol.TransferState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * Parses sample requests and formats sample results, so that the JVM loads and compiles that code before the first client arrives.
 * A node that rejoins a busy cluster gets its whole share of the traffic at once. Nothing is submitted.
 */
public final class CodecWarmUp {
    /** Reaches the first compiler tier. The optimizing compiler would specialize the code for the samples. */
    private static final int ITERATION_COUNT = 500;

    private final FieldParser parser = new FieldParser();
    private final Fields fields = new Fields();
    private final JsonOutput output = new JsonOutput();

    public void runSamples() {
        String key = UUID.randomUUID().toString();
        for (int iteration = 1; iteration <= ITERATION_COUNT; iteration++) {
            var request = (Request.CreateTransfer) RequestFactory.createTransfer(
                    parseLine("{\"op\":\"create_transfer\",\"key\":\"" + key
                            + "\",\"payer\":1234567,\"payee\":7654321,\"amount\":" + iteration + "}"),
                    false);
            RequestFactory.findTransfer(
                    parseLine("{\"op\":\"get_transfer\",\"payer\":1234567,\"key\":\"" + key + "\"}"));
            RequestFactory.getAccount(parseLine("{\"op\":\"get_account\",\"id\":1234567}"));
            formatResults(request);
        }
    }

    private Fields parseLine(String line) {
        byte[] bytes = line.getBytes(StandardCharsets.UTF_8);
        fields.clear();
        parser.parseObject(bytes, 0, bytes.length, fields);
        Operation.resolveBatchLine(fields);
        return fields;
    }

    private void formatResults(Request.CreateTransfer request) {
        long nowMillis = System.currentTimeMillis();
        var transfer = new Response.Transfer(
                new TransferId(1, nowMillis, nowMillis),
                TransferKind.TRANSFER,
                request.key(),
                request.account(),
                request.payee(),
                1,
                2,
                request.amount(),
                1,
                "EUR",
                TransferState.COMPLETED,
                request.amount(),
                null,
                nowMillis,
                null,
                null,
                List.of(new Step(Step.Name.HOLD, 0, 1, nowMillis)));
        var account = new Response.Account(
                request.account(), "EUR", 1, AccountStatus.OPEN, request.amount(), 0, 1, Limits.NONE);
        ByteBuf buffer = ByteBufAllocator.DEFAULT.buffer();
        try {
            output.appendLine(buffer, json -> LedgerJson.writeTransfer(json, transfer, false));
            output.appendLine(buffer, json -> LedgerJson.writeAccount(json, account));
        } finally {
            buffer.release();
        }
    }
}
