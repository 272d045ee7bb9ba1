package io.sagaledger.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AttestationRow;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.Sharding;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayeeLookupTest {
    private static final Sharding SHARDING = new Sharding(64);
    private static final Principal CALLER = new Principal(1, 2);
    private static final long PAYEE = 2;
    private static final Response.Attestation ATTESTATION = new Response.Attestation(2, 978, 3, 4);

    private final RequestRow read = new RequestRow();

    @ParameterizedTest(name = "hold={0}")
    @ValueSource(booleans = {false, true})
    void readsThePayeeOnItsShardAndKeepsTheOtherFieldsOfTheWrite(boolean hold) {
        CreateTransfer transfer = createTransfer(hold);
        RequestRow write = toRow(transfer);

        assertThat(PayeeLookup.INSTANCE.tryCreateRead(write, SHARDING, read)).isTrue();
        addResult(write, ATTESTATION);

        assertThat(read.decodeRequest(RequestFormat.INSTANCE)).isEqualTo(new FindPayee(PAYEE));
        assertThat(read.getShard()).isEqualTo(SHARDING.getShard(PAYEE)).isNotEqualTo(write.getShard());
        assertThat(read.isConfirmed()).isFalse();
        assertThat(write.getPrincipal()).isEqualTo(CALLER);
        assertThat(write.getShard()).isEqualTo(transfer.getShard(SHARDING));
        var attested = (CreateTransfer) write.decodeRequest(RequestFormat.INSTANCE);
        assertThat(attested)
                .returns(ATTESTATION, CreateTransfer::attestation)
                .returns("key", CreateTransfer::key)
                .returns(PAYEE, CreateTransfer::payee)
                .returns(5L, CreateTransfer::amount)
                .returns(hold, CreateTransfer::hold)
                .returns("rent", CreateTransfer::reference)
                .returns("EUR", CreateTransfer::currency)
                .returns(transfer.attributes(), CreateTransfer::attributes);
    }

    @Test
    void leavesTheWriteUnchangedIfThePayeeIsNotAttested() {
        RequestRow write = toRow(createTransfer(false));

        addResult(write, Response.Attestation.NONE);

        assertThat(write.decodeRequest(RequestFormat.INSTANCE)).isEqualTo(createTransfer(false));
    }

    @Test
    void repeatsARefusedTransferWithItsAttestationAndNoSecondLookup() {
        RequestRow write = toRow(createTransfer(false));
        addResult(write, ATTESTATION);

        RequestRow retry = toRow((CreateTransfer) write.decodeRequest(RequestFormat.INSTANCE));

        assertThat(PayeeLookup.INSTANCE.tryCreateRead(retry, SHARDING, read)).isFalse();
        assertThat(((CreateTransfer) retry.decodeRequest(RequestFormat.INSTANCE)).attestation())
                .isEqualTo(ATTESTATION);
    }

    private static CreateTransfer createTransfer(boolean hold) {
        return new CreateTransfer(1, "key", PAYEE, 5, 1_000, "rent", hold, true)
                .withOptions("EUR", TransferAttributes.of(Metadata.of(Map.of("month", "May")), false));
    }

    private static RequestRow toRow(CreateTransfer transfer) {
        return RequestRow.of(CALLER, transfer, transfer.getShard(SHARDING), RequestFormat.INSTANCE);
    }

    private static void addResult(RequestRow write, Response.Attestation attestation) {
        var result = new ResponseRow();
        AttestationRow.setAttestation(result, attestation);
        PayeeLookup.INSTANCE.addResult(write, result);
    }
}
