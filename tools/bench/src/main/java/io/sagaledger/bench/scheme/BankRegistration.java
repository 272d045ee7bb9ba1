package io.sagaledger.bench.scheme;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.bench.cluster.GeneratorGroup;
import io.sagaledger.bench.cluster.OperatorApi;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The participants of {@code scheme} in the cluster's settings. */
record BankRegistration(SchemeConfig config, OperatorApi admin) {
    private static final int DEFAULT_MAX_STREAMS = 8;
    private static final int MAX_STREAMS = 64;

    /** Creates this generator's banks and waits for those of the others. Returns the credentials of those in which it has a role, by index. */
    Map<Integer, OperatorApi.Credentials> createBanks() throws IOException, InterruptedException {
        GeneratorGroup group = config.group();
        Map<Integer, OperatorApi.Credentials> credentialsByBank = new HashMap<>();
        addCredentials(config.population().getOwnBanks(), credentialsByBank);
        group.waitForAll(admin, config.currency(), "participants");
        addCredentials(
                config.population().getBanks().stream()
                        .filter(bank -> bank.roles().includesGenerator(group.index())
                                && !credentialsByBank.containsKey(bank.index()))
                        .toList(),
                credentialsByBank);
        return credentialsByBank;
    }

    private void addCredentials(List<Bank> banks, Map<Integer, OperatorApi.Credentials> credentialsByBank)
            throws IOException, InterruptedException {
        List<OperatorApi.Credentials> credentials = OperatorApi.callConcurrently(
                banks.size(),
                index -> admin.createParticipant(
                        config.getParticipantName(banks.get(index)), createPullSettings(banks.get(index))));
        for (int index = 0; index < banks.size(); index++) {
            credentialsByBank.put(banks.get(index).index(), credentials.get(index));
        }
    }

    /** A stream that has failed counts against {@code max_streams} for a while, so that has a reserve. */
    private ObjectNode createPullSettings(Bank bank) {
        int maxStreams = Math.min(
                MAX_STREAMS, DEFAULT_MAX_STREAMS * bank.roles().receivers().size());
        ObjectNode settings = config.iso20022()
                ? createSettings()
                        .put("bic", IsoPayments.formatBic(config, bank))
                        .put("message_format", "iso20022")
                : createSettings();
        return bank.pulls()
                ? settings.put("delivery", "pull").put("approves_credits", true).put("max_streams", maxStreams)
                : createSettings();
    }

    /** Makes the cluster post each credit of this generator's banks that do not pull. */
    void registerEndpoints(int endpointPort) throws IOException, InterruptedException {
        String origin = "http://%s:%d".formatted(config.approvalAddress().getHostString(), endpointPort);
        updateBanks(
                config.population().getOwnBanks().stream()
                        .filter(bank -> !bank.pulls())
                        .toList(),
                bank -> createSettings().put("credit_approval_url", origin + EndpointHandler.getPath(bank)));
    }

    void disableApprovals() throws IOException, InterruptedException {
        updateBanks(
                config.population().getOwnBanks(),
                bank -> bank.pulls()
                        ? createSettings()
                                .put("delivery", "push")
                                .put("message_format", "json")
                                .put("approves_credits", false)
                        : createSettings().putNull("credit_approval_url"));
    }

    private void updateBanks(List<Bank> banks, Function<Bank, ObjectNode> settingsFactory)
            throws IOException, InterruptedException {

        OperatorApi.callConcurrently(
                banks.size(),
                index -> admin.putParticipant(
                        config.getParticipantName(banks.get(index)), settingsFactory.apply(banks.get(index))));
    }

    private static ObjectNode createSettings() {
        return JsonNodeFactory.instance.objectNode();
    }
}
