package io.sagaledger.engine.message;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import java.util.Map;

/** Reads the step messages of feature levels 1 and 2. They name no definition, because each remote step had one action. */
final class Level2StepMessages {
    /** A credit has the definition of a hold, because no released credit asks the payee's participant. */
    private static final Map<Step.Name, Integer> DEFINITION_CODES_BY_STEP =
            Map.of(Step.Name.CREDIT, 2, Step.Name.RESOLVE_PAYEE, 2, Step.Name.COLLECT_FEES, 4);

    private Level2StepMessages() {}

    static StepRequest readRequest(Step.Name step, ByteReader reader) {
        long payee = reader.readVarLong();
        return createRequest(step, reader.readVarInt(), TransferId.readFrom(reader))
                .setTerms(
                        reader.readVarLong(), payee, CurrencyCodes.toNumber(reader.readString()), reader.readVarLong());
    }

    static StepReply readReply(Step.Name step, ByteReader reader) {
        long payer = reader.readVarLong();
        StepRequest request = createRequest(step, reader.readVarInt(), new TransferId(0, reader.readVarLong(), 0));
        long currencyNumber = CurrencyCodes.toNumber(reader.readString());
        long amount = reader.readVarLong();
        long movedAmount = step == Step.Name.COLLECT_FEES ? amount : 0;
        return request.setTerms(payer, 0, currencyNumber, amount - movedAmount)
                .createReply(
                        movedAmount,
                        reader.readNullableCode(Reason.CODES),
                        (int) reader.readSignedVarLong(),
                        Stamp.readFrom(reader, 0));
    }

    private static StepRequest createRequest(Step.Name step, int slot, TransferId id) {
        Integer definitionCode = DEFINITION_CODES_BY_STEP.get(step);
        if (definitionCode == null) {
            throw new MalformedDataException("step=%s is not remote".formatted(step));
        }
        return StepRequest.create(definitionCode, step, slot, id);
    }
}
