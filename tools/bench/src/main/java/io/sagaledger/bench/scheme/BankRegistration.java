package io.sagaledger.bench.scheme;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.bench.cluster.OperatorApi;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** The participants of {@code scheme} in the cluster's settings. */
record BankRegistration(SchemeConfig config, OperatorApi admin) {
    /** Creates the participants that no other generator has created yet, and returns this generator's credentials for each. */
    List<OperatorApi.Credentials> createBanks() throws IOException, InterruptedException {
        return OperatorApi.callConcurrently(
                config.population().getBanks().size(),
                index -> admin.createParticipant(config.getParticipantName(config.getBank(index)), createSettings()));
    }

    /** Makes the cluster ask this generator's banks for each credit. */
    void enableApprovals(int endpointPort) throws IOException, InterruptedException {
        String origin = "http://%s:%d".formatted(config.approvalAddress().getHostString(), endpointPort);
        updateOwnBanks(bank -> bank.pulls()
                ? createSettings().put("delivery", "pull").put("approves_credits", true)
                : createSettings().put("credit_approval_url", origin + EndpointHandler.getPath(bank)));
    }

    void disableApprovals() throws IOException, InterruptedException {
        updateOwnBanks(bank -> bank.pulls()
                ? createSettings().put("delivery", "push").put("approves_credits", false)
                : createSettings().putNull("credit_approval_url"));
    }

    private void updateOwnBanks(Function<Bank, ObjectNode> settingsFactory) throws IOException, InterruptedException {
        List<Bank> banks = config.population().getOwnBanks();
        OperatorApi.callConcurrently(
                banks.size(),
                index -> admin.putParticipant(
                        config.getParticipantName(banks.get(index)), settingsFactory.apply(banks.get(index))));
    }

    private static ObjectNode createSettings() {
        return JsonNodeFactory.instance.objectNode();
    }
}
