package io.sagaledger.model.api;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import java.util.Map;
import java.util.function.Function;

/** Reads the writes whose encodings only feature levels 1 and 2 have. No operation may take their codes. */
public final class Level2Requests {
    static final Map<Integer, Function<ByteReader, Request>> DECODERS_BY_CODE = Map.of(
            1,
            Level2Requests::readTransfer,
            2,
            Level2Requests::readRefund,
            8,
            Level2Requests::readReject,
            9,
            Level2Requests::readVerdict,
            25,
            reader -> new RecordNoticeDelivered(TransferId.readFrom(reader), reader.readVarLong()));

    private Level2Requests() {}

    public static Request readTransfer(ByteReader reader) {
        return new CreateTransfer(
                reader.readVarLong(),
                PackedKey.readFrom(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readNullableString(),
                reader.readBoolean(),
                reader.readBoolean());
    }

    private static Request readRefund(ByteReader reader) {
        return new CreateRefund(
                reader.readVarLong(),
                KeyCodec.readKey(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                TransferId.readFrom(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                Response.RefundTotal.readFields(reader),
                null,
                CreateTransfer.DEFAULT_TIMEOUT_MILLIS);
    }

    public static Request readReject(ByteReader reader) {
        return new RejectHold(TransferId.readFrom(reader));
    }

    public static Request readVerdict(ByteReader reader) {
        return new SubmitVerdict(TransferId.readFrom(reader), reader.readBoolean(), reader.readVarLong());
    }
}
