package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.RecordFormat;
import io.sagaledger.codec.RowField;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import org.jspecify.annotations.Nullable;

/**
 * A request in the form in which it travels from a gateway to a log entry and to apply. The envelope has its caller and all that routing and
 * admission need, so only the state machine reads the row. A request without a {@link RowLayout} has its fields in the tail.
 *
 * <p>A method that gets one copies what it keeps, because the caller reuses it.
 */
public final class RequestRow extends RowRecord {
    public static final int MAX_ROW_WIDTH = 16;

    private static final RowLayout ENVELOPE = new RowLayout();
    private static final RowField WORK_CLASS = ENVELOPE.addField(3);
    private static final RowField IDEMPOTENCY = ENVELOPE.addField(2);
    private static final RowField CONFIRMED = ENVELOPE.addField(1);
    private static final RowField MIN_FEATURE_LEVEL = ENVELOPE.addField(7);
    private static final RowField SOURCE = ENVELOPE.addField(2);
    private static final RowField WEIGHT = ENVELOPE.addField(Integer.SIZE);
    private static final int SHARD = ENVELOPE.addColumn();
    private static final int PARTICIPANT_ID = ENVELOPE.addColumn();
    private static final int TOKEN = ENVELOPE.addColumn();

    /** The values that a table needs for one request. */
    public static final int CAPACITY = new RequestRow().getCapacity();

    private static final WorkClass[] WORK_CLASSES = WorkClass.values();
    private static final RequestSource[] SOURCES = RequestSource.values();
    private static final Idempotency[] IDEMPOTENCIES = Idempotency.values();

    /** The view that {@link #viewRequest} last created, and its type. */
    private @Nullable MachineRequest view;

    private int viewTypeCode;

    public RequestRow() {
        super(ENVELOPE.getColumnCount(), MAX_ROW_WIDTH);
    }

    /** Returns {@code request} of {@code principal} for {@code shard} as a row. */
    public static RequestRow of(
            Principal principal, MachineRequest request, int shard, RecordFormat<? extends MachineRequest> format) {
        var row = new RequestRow();
        row.setBody(request, format);
        row.setEnvelope(principal, request, shard);
        return row;
    }

    /** Sets the type, the row and the tail to those of {@code request}. */
    public void setBody(MachineRequest request, RecordFormat<? extends MachineRequest> format) {
        if (request instanceof RowRequest rowRequest) {
            rowRequest.copyTo(this);
            return;
        }
        var encoded = new ByteWriter();
        request.writeTo(encoded);
        var reader = new ByteReader(encoded.getArray(), 0, encoded.size());
        int typeCode = reader.readByte();
        ByteReader body = reader.readSlice();
        RowLayout layout = format.getLayout(typeCode);
        startRecord(typeCode, layout.getColumnCount());
        layout.readRow(body, getRow());
        readTail(body, body.getRemaining());
    }

    /** Sets the envelope of {@code request}, which may be a view of this row. */
    public void setEnvelope(Principal principal, MachineRequest request, int shard) {
        setEnvelope(
                WORK_CLASS.column(),
                WORK_CLASS.toBits(request.getWorkClass().ordinal())
                        | IDEMPOTENCY.toBits(request.getIdempotency().ordinal())
                        | CONFIRMED.toBits(request.confirmed() ? 1 : 0)
                        | MIN_FEATURE_LEVEL.toBits(request.getMinFeatureLevel())
                        | WEIGHT.toBits(request.getWeight()));
        setEnvelope(SHARD, shard);
        setEnvelope(PARTICIPANT_ID, principal.participantId());
        setEnvelope(TOKEN, principal.encodeToken());
    }

    /** Follows {@link #setEnvelope}, which leaves the source at {@link RequestSource#SINGLE_REQUEST}. */
    public void setSource(RequestSource source) {
        setEnvelope(SOURCE.column(), getEnvelope(SOURCE.column()) | SOURCE.toBits(source.ordinal()));
    }

    public RequestSource getSource() {
        return SOURCES[getAttribute(SOURCE)];
    }

    public WorkClass getWorkClass() {
        return WORK_CLASSES[getAttribute(WORK_CLASS)];
    }

    public boolean isWrite() {
        return getWorkClass().isWrite();
    }

    public Idempotency getIdempotency() {
        return IDEMPOTENCIES[getAttribute(IDEMPOTENCY)];
    }

    /** See {@link MachineRequest#confirmed}. */
    public boolean isConfirmed() {
        return getAttribute(CONFIRMED) != 0;
    }

    public int getMinFeatureLevel() {
        return getAttribute(MIN_FEATURE_LEVEL);
    }

    /** See {@link MachineRequest#getWeight}. */
    public int getWeight() {
        return getAttribute(WEIGHT);
    }

    /** Returns the shard that executes the request, which may not exist if the client named it. */
    public int getShard() {
        return (int) getEnvelope(SHARD);
    }

    public int getParticipantId() {
        return (int) getEnvelope(PARTICIPANT_ID);
    }

    /** See {@link Principal#encodeToken}. */
    public long getToken() {
        return getEnvelope(TOKEN);
    }

    public Principal getPrincipal() {
        return Principal.decodeToken(getParticipantId(), getToken());
    }

    private int getAttribute(RowField field) {
        return (int) field.fromBits(getEnvelope(field.column()));
    }

    /** Returns the request for the state machine. It is valid only until this row changes. */
    public MachineRequest viewRequest(RecordFormat<? extends MachineRequest> format) {
        MachineRequest cachedView = view;
        if (cachedView != null && viewTypeCode == getTypeCode()) {
            return cachedView;
        }
        MachineRequest newView = format.createView(getTypeCode(), this);
        if (newView == null) {
            return decodeRequest(format);
        }
        view = newView;
        viewTypeCode = getTypeCode();
        return newView;
    }

    /** Returns the request as an immutable object. */
    public MachineRequest decodeRequest(RecordFormat<? extends MachineRequest> format) {
        int expectedWidth = format.getLayout(getTypeCode()).getColumnCount();
        if (getWidth() != expectedWidth) {
            throw new MalformedDataException("a request of typeCode=%d has width=%d, expected %d"
                    .formatted(getTypeCode(), getWidth(), expectedWidth));
        }
        return format.decodeRecord(getTypeCode(), getRow(), createTailReader());
    }

    public RequestRow copy() {
        var copy = new RequestRow();
        copy.copyFrom(this);
        return copy;
    }
}
