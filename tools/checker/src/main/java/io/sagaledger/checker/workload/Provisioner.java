package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.checker.history.AccountGroup;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Setup;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Creates the participants, tokens, fee schedule and accounts of a run, apart from any other data in the cluster. */
final class Provisioner {

    /** A few transfers' worth, so that debits compete. */
    private static final long OPENING_BALANCE = 250;

    private static final long FIXED_FEE = 1;
    private static final long FEE_BASIS_POINTS = 250;
    private static final long MIN_ACCOUNT_ID = 1L << 50;
    private static final int MAX_ATTEMPTS = 100;
    private static final int MAX_STREAMS = 64;

    private final HttpApi api;
    /** Not seeded: runs with one seed against one cluster need different accounts. */
    private final Random random = new Random();

    private final long firstAccount = random.nextLong(MIN_ACCOUNT_ID, 2 * MIN_ACCOUNT_ID);

    Provisioner(HttpApi api) {
        this.api = api;
    }

    void createParticipants(ApprovalEndpoint endpoint) throws IOException, InterruptedException {
        String plainPath = "/v1/participants/" + getParticipantName(Caller.PLAIN_BANK);
        String approvingPath = "/v1/participants/" + getParticipantName(Caller.APPROVING_BANK);
        sendRequest("PUT", plainPath, Map.of());
        endpoint.setSigningSecret(sendRequest(
                        "PUT",
                        approvingPath,
                        Map.of("approval_url", endpoint.getUrl(), "credit_approval_url", endpoint.getUrl()))
                .path("signing_secret")
                .asText());
        createToken(plainPath, Caller.PLAIN_BANK);
        createToken(approvingPath, Caller.APPROVING_BANK);
        sendRequest("DELETE", plainPath + "/tokens/" + createToken(plainPath, Caller.REVOKED), Map.of());
    }

    /** The streams of failed nodes may count for a while, so the bank gets more than it opens. */
    void setDelivery(boolean pull) throws IOException, InterruptedException {
        sendRequest(
                "PATCH",
                "/v1/participants/" + getParticipantName(Caller.APPROVING_BANK),
                Map.of("delivery", pull ? "pull" : "push", "max_streams", MAX_STREAMS));
    }

    Setup createAccounts(long seed, long outageAllowanceSeconds) throws IOException, InterruptedException {
        AccountGroup closedGroup =
                createGroup(firstAccount, Setup.ORDINARY_ACCOUNT_COUNT + Setup.MIRRORED_ACCOUNT_COUNT, 0, 0);
        AccountGroup openGroup = createGroup(
                firstAccount + closedGroup.accountCount(), Setup.ORDINARY_ACCOUNT_COUNT, FIXED_FEE, FEE_BASIS_POINTS);
        Setup setup = new Setup(seed, api.listSites(), closedGroup, openGroup, outageAllowanceSeconds);
        createAccount(setup.selectClosedPayee(), openGroup.currency(), 0);
        sendRequest("PATCH", "/v1/accounts/" + setup.selectClosedPayee(), Map.of("status", "closed"));
        sendRequest(
                "PATCH",
                "/v1/accounts/" + setup.selectLimitedAccount(),
                Map.of("limits", Map.of("per_transfer", Setup.OPERATOR_LIMIT)));
        return setup;
    }

    void createAccount(long id, String currency, long openingBalance) throws IOException, InterruptedException {
        String participant = getParticipantName(Caller.getOwner(id));
        sendRequest(
                "POST",
                "/v1/accounts",
                Map.of("id", id, "currency", currency, "participant", participant, "opening_balance", openingBalance));
    }

    private long createToken(String participantPath, Caller caller) throws IOException, InterruptedException {
        JsonNode token = sendRequest("POST", participantPath + "/tokens", Map.of());
        api.setToken(caller, token.path("token").asText());
        return token.path("id").asLong();
    }

    private AccountGroup createGroup(long firstId, int accountCount, long fixedFee, long basisPoints)
            throws IOException, InterruptedException {
        AccountGroup group =
                new AccountGroup(createCurrency(), firstId, accountCount, OPENING_BALANCE, fixedFee, basisPoints);
        sendRequest("PUT", "/v1/fees/" + group.currency(), Map.of("fixed", fixedFee, "basis_points", basisPoints));
        for (long account : group.listAccounts()) {
            createAccount(account, group.currency(), OPENING_BALANCE);
        }
        return group;
    }

    /** The currency counts as unused until money has been issued in it. */
    String createCurrency() throws IOException, InterruptedException {
        String currency = chooseUnusedCurrency();
        sendRequest("PUT", "/v1/currencies/" + currency, Map.of());
        return currency;
    }

    private String chooseUnusedCurrency() throws IOException, InterruptedException {
        JsonNode usedCurrencies = sendRequest("GET", "/v1/audit", Map.of()).path("currencies");
        // ISO 3166 leaves QM to QZ to users, so no real currency code starts with them.
        return Stream.generate(() -> "Q%c%c".formatted(random.nextInt('M', 'Z' + 1), random.nextInt('A', 'Z' + 1)))
                .limit(MAX_ATTEMPTS)
                .filter(currency -> !usedCurrencies.has(currency))
                .findFirst()
                .orElseThrow(() -> new IOException("found no unused currency from QMA to QZZ"));
    }

    String getParticipantName(Caller caller) {
        return "verify-%d-%s".formatted(firstAccount, caller);
    }

    JsonNode sendRequest(String method, String path, Map<String, Object> fields)
            throws IOException, InterruptedException {
        return sendRequest(Caller.OPERATOR, method, path, fields);
    }

    JsonNode sendRequest(Caller caller, String method, String path, Map<String, Object> fields)
            throws IOException, InterruptedException {
        String body = fields.isEmpty() ? "" : Json.MAPPER.writeValueAsString(fields);
        String lastError = "";
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            try {
                HttpResponse<String> response = api.sendRequest(
                        api.createRequest(api.chooseNode(random), caller, method, path, body), HttpApi.REQUEST_TIMEOUT);
                boolean alreadyDeleted = attempt > 0 && method.equals("DELETE") && response.statusCode() == 404;
                if (response.statusCode() == 200 || alreadyDeleted) {
                    return Json.MAPPER.readTree(response.body());
                }
                lastError = response.body();
            } catch (IOException exception) {
                lastError = exception.toString();
            }
            Thread.sleep(RecordingClient.RETRY_DELAY);
        }
        throw new IOException("%s %s failed: %s".formatted(method, path, lastError));
    }
}
