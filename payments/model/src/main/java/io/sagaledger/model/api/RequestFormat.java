package io.sagaledger.model.api;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.RecordFormat;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import io.sagaledger.model.Request;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes requests by their type codes. */
public final class RequestFormat implements RecordFormat<Request> {
    public static final RequestFormat INSTANCE = new RequestFormat();

    private static final int CODE_COUNT = 256;

    private final @Nullable RowDecoder<?>[] decodersByCode = new RowDecoder<?>[CODE_COUNT];

    private RequestFormat() {

        Level2Requests.DECODERS_BY_CODE.forEach(this::addDecoder);
        Operations.ALL.forEach(spec -> addDecoder(spec.code(), spec.decoder()));
        addDecoder(CreateTransfer.ATTESTED_TYPE_CODE, CreateTransfer.ATTESTED_DECODER);
    }

    private void addDecoder(int code, Function<ByteReader, ? extends Request> decoder) {
        if (decodersByCode[code] != null) {
            throw new IllegalArgumentException("two operations have code=" + code);
        }
        decodersByCode[code] = decoder instanceof RowDecoder<?> rowDecoder
                ? rowDecoder
                : new RowDecoder<>(RowLayout.EMPTY, (_, tail) -> decoder.apply(tail));
    }

    @Override
    public RowLayout getLayout(int typeCode) {
        return getDecoder(typeCode).layout();
    }

    @Override
    public Request decodeRecord(int typeCode, Row row, ByteReader tail) {
        return (Request) getDecoder(typeCode).decoder().apply(row, tail);
    }

    @Override
    public @Nullable Request createView(int typeCode, RowRecord record) {
        var viewFactory = getDecoder(typeCode).viewFactory();
        return viewFactory == null ? null : (Request) viewFactory.apply(record);
    }

    private RowDecoder<?> getDecoder(int code) {
        RowDecoder<?> decoder = decodersByCode[code];
        if (decoder == null) {
            throw new MalformedDataException("code=%d is not a known operation".formatted(code));
        }
        return decoder;
    }
}
