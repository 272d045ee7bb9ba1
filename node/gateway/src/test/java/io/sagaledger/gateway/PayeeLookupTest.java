package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.PAYER_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PayeeLookupTest extends GatewayTestBase {
    private static final String ROUTE = "POST /v1/transfers";
    private static final Response.Attestation HINT = Response.Attestation.ofHint(2, 978);

    @Test
    void addsTheHintToTheTransfersOtherOptions() throws Exception {
        approveCredits(HINT);
        String body = "{'payer':1,'payee':2,'amount':5,'reference':'rent','metadata':{'month':'May'}}";

        assertThat(sendRequest(PAYER_TOKEN, ROUTE, body).status()).isEqualTo(200);
        backend.localSettings = FakeBackend.INITIAL_SETTINGS.withVersion(3);
        assertThat(sendRequest(PAYER_TOKEN, ROUTE, body).status()).isEqualTo(200);

        assertThat(listRequests(FindPayee.class)).containsExactly(new FindPayee(2));
        CreateTransfer hinted = listRequests(CreateTransfer.class).getFirst();
        CreateTransfer plain = listRequests(CreateTransfer.class).getLast();
        assertThat(hinted.attestation()).isEqualTo(HINT);
        assertThat(plain.attestation()).isEqualTo(Response.Attestation.NONE);
        assertThat(hinted.reference()).isEqualTo("rent");
        assertThat(hinted.attributes()).isEqualTo(plain.attributes());
    }

    @Test
    void submitsTheTransferWithoutAHintIfTheLookupFails() throws Exception {
        approveCredits(Backend.OVERLOADED);

        assertThat(sendRequest(PAYER_TOKEN, ROUTE, TRANSFER_BODY).status()).isEqualTo(200);

        assertThat(listRequests(FindPayee.class)).containsExactly(new FindPayee(2));
        assertThat(listRequests(CreateTransfer.class))
                .extracting(CreateTransfer::attestation)
                .containsExactly(Response.Attestation.NONE);
    }

    @Test
    void repeatsARefusedTransferWithItsHint() throws Exception {
        approveCredits(HINT);
        gateway.getQueues().getQueue(1).setBelowHeaviest(true);
        var attemptCount = new AtomicInteger();
        backend.override = request -> switch (request) {
            case FindPayee _ -> HINT;
            case CreateTransfer _ when attemptCount.incrementAndGet() == 1 -> Problems.SHARD_OVERLOADED;
            default -> null;
        };

        assertThat(sendRequest(PAYER_TOKEN, ROUTE, TRANSFER_BODY).status()).isEqualTo(200);

        assertThat(listRequests(FindPayee.class)).hasSize(1);
        assertThat(listRequests(CreateTransfer.class))
                .extracting(CreateTransfer::attestation)
                .containsExactly(HINT, HINT);
    }

    @Test
    void doesNotLookUpThePayeeOfAHold() throws Exception {
        approveCredits(HINT);

        sendRequest(PAYER_TOKEN, "POST /v1/holds", "{'payer':1,'payee':2,'amount':5,'timeout_ms':1000}");

        assertThat(listRequests(CreateTransfer.class)).hasSize(1);
        assertThat(listRequests(FindPayee.class)).isEmpty();
    }

    private void approveCredits(Response lookupResponse) {
        backend.localSettings = FakeBackend.INITIAL_SETTINGS
                .withVersion(2)
                .withParticipant(new Settings.Participant(2, "payee-bank", null, "secret")
                        .withCreditApprovalUrl("https://payee-bank.example/credits"));
        backend.override = request -> request instanceof FindPayee ? lookupResponse : null;
    }

    private <T> List<T> listRequests(Class<T> type) {
        return backend.requests.stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
