package io.sagaledger.bench.client;

import java.io.IOException;

/** Reads responses in one streaming pass. Values that no check uses are validated without being decoded. */
public final class ResultParser {
    private enum Field {
        OTHER,
        INDEX,
        STATUS,
        BODY,
        ID,
        STATE,
        REASON,
        PAYER,
        PAYEE,
        AMOUNT,
        FEE,
        CAPTURED_AMOUNT,
        STEPS,
        NAME,
        TIME,
        BALANCE,
        HELD,
        SEQUENCE,
        ENTRIES,
        NEXT_CURSOR,
        CODE,
        DETAIL,
        REASON_CODE,
        REFERENCE,
        METADATA,
        TYPE,
        TRANSFER_ID,
        EPOCH,
        STREAM,
        DOCUMENT,
        TRANSACTION_ID,
        ERROR
    }

    private static final NameTable<Field> FIELDS = new NameTable<>(Field.OTHER);
    private static final NameTable<SagaState> STATES = new NameTable<>(SagaState.NONE);
    private static final NameTable<MessageType> MESSAGE_TYPES = new NameTable<>(MessageType.NONE);

    private ResultParser() {}

    static Result readBatchLine(JsonLineReader reader, boolean keepRawBody) throws IOException {
        var result = new Result();
        for (boolean hasField = reader.startObject(); hasField; hasField = reader.continueObject()) {
            switch (reader.readFieldName(FIELDS)) {
                case INDEX -> result.batchIndex = reader.readLong();
                case STATUS -> result.status = Math.clamp(reader.readLong(), Integer.MIN_VALUE, Integer.MAX_VALUE);
                case BODY -> {
                    int mark = reader.markToken();
                    readBody(reader, result);
                    result.rawBody = keepRawBody ? reader.copyBytesFrom(mark) : null;
                }
                default -> reader.skipValue();
            }
        }
        return result;
    }

    /** Reads the complete body of a single request's response, which may be empty. */
    static Result readResponse(int status, JsonLineReader reader, boolean keepRawBody) throws IOException {
        var result = new Result();
        result.status = status;
        reader.endLine();
        if (reader.hasNextLine()) {
            int mark = reader.markToken();
            readBody(reader, result);
            result.rawBody = keepRawBody ? reader.copyBytesFrom(mark) : null;
        }
        return result;
    }

    /** Reads the reader's next value, which must be an object, into {@code result}. */
    public static void readBody(JsonLineReader reader, Result result) throws IOException {
        for (boolean hasField = reader.startObject(); hasField; hasField = reader.continueObject()) {
            Field field = reader.readFieldName(FIELDS);
            if (reader.skipNull()) {
                continue;
            }
            switch (field) {
                case ID, TRANSFER_ID -> readId(reader, result);
                case STATE -> result.state = reader.readConstant(STATES);
                case REASON -> result.reason = reader.readString();
                case PAYER -> result.payer = reader.readLong();
                case PAYEE -> result.payee = reader.readLong();
                case AMOUNT -> result.amount = reader.readLong();
                case FEE -> result.fee = reader.readLong();
                case CAPTURED_AMOUNT -> result.capturedAmount = reader.readLong();
                case STEPS -> readSteps(reader, result);
                case BALANCE -> result.balance = reader.readLong();
                case HELD -> result.held = reader.readLong();
                case SEQUENCE -> result.sequence = reader.readLong();
                case ENTRIES -> readEntries(reader, result);
                case NEXT_CURSOR -> result.nextCursor = reader.readString();
                case REASON_CODE -> result.reasonCode = reader.readString();
                case REFERENCE -> result.reference = reader.readString();
                case METADATA -> result.metadataHash = reader.hashValue();
                case TYPE -> result.type = reader.readConstant(MESSAGE_TYPES);
                case EPOCH -> result.epoch = reader.readLong();
                case STREAM -> result.streamId = reader.readString();
                case DOCUMENT -> result.document = reader.readString();
                case TRANSACTION_ID -> result.txId = reader.readString();
                case ERROR -> readBody(reader, result);
                case CODE -> result.code = reader.readString();
                case DETAIL -> result.detail = reader.readString();
                default -> reader.skipValue();
            }
        }
    }

    /** An account's id is a number. */
    private static void readId(JsonLineReader reader, Result result) throws IOException {
        if (reader.peekToken() == '"') {
            result.transferId = reader.readString();
        } else {
            reader.skipValue();
        }
    }

    private static void readSteps(JsonLineReader reader, Result result) throws IOException {
        for (boolean hasStep = reader.startArray(); hasStep; hasStep = reader.continueArray()) {
            boolean accept = false;
            for (boolean hasField = reader.startObject(); hasField; hasField = reader.continueObject()) {
                switch (reader.readFieldName(FIELDS)) {
                    case NAME -> accept = reader.readString().equals("accept");
                    case TIME -> result.lastStepTime = reader.readString();
                    default -> reader.skipValue();
                }
            }
            if (result.firstStepTime.isEmpty()) {
                result.firstStepTime = result.lastStepTime;
            }
            if (accept) {
                result.acceptStepTime = result.lastStepTime;
            }
        }
    }

    private static void readEntries(JsonLineReader reader, Result result) throws IOException {
        for (boolean hasEntry = reader.startArray(); hasEntry; hasEntry = reader.continueArray()) {
            for (boolean hasField = reader.startObject(); hasField; hasField = reader.continueObject()) {
                if (reader.readFieldName(FIELDS) == Field.SEQUENCE) {
                    addEntry(reader.readLong(), result);
                } else {
                    reader.skipValue();
                }
            }
        }
    }

    private static void addEntry(long sequence, Result result) {
        if (result.entryCount == 0) {
            result.newestEntrySequence = sequence;
        }
        result.hasEntryGap |= sequence != result.newestEntrySequence - result.entryCount;
        result.entryCount++;
    }
}
