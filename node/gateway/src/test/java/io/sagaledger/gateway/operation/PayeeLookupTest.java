package io.sagaledger.gateway.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.gateway.Backend;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PayeeLookupTest {
    @Test
    void submitsTheTransferWithoutAHintIfTheLookupFails() {
        var transfer = new CreateTransfer(1, "key", 2, 100, 7_000, null, false, true);
        List<Request> requests = new ArrayList<>();
        List<Response> responses = new ArrayList<>();

        PayeeLookup.submitWithHint(
                (_, request, callback) -> {
                    requests.add(request);
                    callback.accept(Backend.OVERLOADED);
                },
                new Principal(1, 1),
                transfer,
                responses::add);

        assertThat(requests).containsExactly(new FindPayee(2), transfer);
        assertThat(responses).containsExactly(Backend.OVERLOADED);
    }
}
