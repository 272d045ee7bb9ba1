package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.client.Account;
import io.sagaledger.client.Alias;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.EndpointChanges;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A proxy holds an update that the Java client has given up, and forwards it after a later update of the same value. */
@Timeout(180)
class AbandonedUpdateTest {
    private final LocalCluster cluster = SharedCluster.getReadyCluster();
    private final String token = cluster.readClusterFile().getOperatorToken();
    private final ApiCaller api =
            new ApiCaller(List.of(cluster.getNodes().getFirst().url()), token);
    private final SagaledgerClient client =
            new SagaledgerClient(cluster.readClusterFile().createClientConfig());

    AbandonedUpdateTest() throws Exception {}

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void keepsARepeatedFreezeAndALowerLimit() throws Exception {
        long id = createAccount(882_000);
        client.setAccountStatus(id, Account.Status.FROZEN).join();
        String unfreeze = captureUpdate(proxied -> proxied.setAccountStatus(id, Account.Status.OPEN));
        String increase = captureUpdate(proxied -> proxied.setAccountLimits(id, new Account.Limits(900L, null)));
        client.setAccountStatus(id, Account.Status.FROZEN).join();
        assertThat(forwardLine(unfreeze)).isEqualTo(412);

        client.setAccountLimits(id, new Account.Limits(5L, null)).join();

        assertThat(forwardLine(increase)).isEqualTo(412);
        Account account = client.getAccount(id).join();
        assertThat(account.status()).isEqualTo(Account.Status.FROZEN);
        assertThat(account.limits()).isEqualTo(new Account.Limits(5L, null));
    }

    /** With an offset of 0, the later move leaves the alias where it is. */
    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void keepsALaterAliasMove(long offset) throws Exception {
        long first = 882_100 + 10 * offset;
        List.of(first, first + 1, first + 2).forEach(this::createAccount);
        Alias.Name alias = Alias.Name.ofEmail("abandoned-" + offset + "@example.com");
        client.createAlias(alias, first).join();
        String move = captureUpdate(proxied -> proxied.updateAlias(alias, first + 1));
        String deletion = captureUpdate(proxied -> proxied.deleteAlias(alias));

        client.updateAlias(alias, first + offset).join();

        assertThat(List.of(forwardLine(move), forwardLine(deletion))).containsOnly(412);
        assertThat(client.lookupAlias(alias).join().account()).isEqualTo(first + offset);
    }

    @Test
    void keepsALowerCapAndASuspension() throws Exception {
        String name = "abandoned-updates";
        client.putParticipant(name).join();
        client.putCap(name, "NZD", 100).join();
        List<String> lines = List.of(
                captureUpdate(proxied -> proxied.putCap(name, "NZD", 50)),
                captureUpdate(proxied -> proxied.deleteCap(name, "NZD")),
                captureUpdate(proxied -> proxied.setParticipantStatus(name, Participant.Status.ACTIVE)));
        String otherCurrency = captureUpdate(proxied -> proxied.putCap(name, "AUD", 50));

        client.putCap(name, "NZD", 10).join();
        client.setParticipantStatus(name, Participant.Status.SUSPENDED).join();

        assertThat(lines).allSatisfy(line -> assertThat(forwardLine(line)).isEqualTo(412));
        assertThat(forwardLine(otherCurrency)).isEqualTo(200);
        assertThat(client.getCap(name, "NZD").join().amount()).isEqualTo(10);
        assertThat(client.putParticipant(name).join().status()).isEqualTo(Participant.Status.SUSPENDED);
    }

    @Test
    void keepsAnAliasThatWasDeletedAndCreatedAgain() throws Exception {
        List.of(882_300L, 882_301L, 882_302L).forEach(this::createAccount);
        Alias.Name alias = Alias.Name.ofEmail("created-again@example.com");
        client.createAlias(alias, 882_300).join();
        String move = captureUpdate(proxied -> proxied.updateAlias(alias, 882_301));

        client.deleteAlias(alias).join();
        client.createAlias(alias, 882_302).join();

        assertThat(forwardLine(move)).isEqualTo(412);
    }

    @Test
    void keepsALaterApprovalQuotaAndSignOff() throws Exception {
        String name = "abandoned-controls";
        client.putParticipant(name).join();
        List<String> lines = List.of(
                captureUpdate(proxied -> proxied.putParticipant(name, null)),
                captureUpdate(proxied -> proxied.setCreditApprovalUrl(name, null)),
                captureUpdate(proxied -> proxied.putQuotas(name, new Participant.Quotas(null, 1_000L))),
                captureUpdate(proxied -> proxied.setAvailability(name, true)));
        String otherField = captureUpdate(proxied -> proxied.setAccountIdRanges(name, List.of()));

        CompletableFuture.allOf(
                        client.setApprovalUrl(name, "http://127.0.0.1:1/"),
                        client.setCreditApprovalUrl(name, "http://127.0.0.1:1/"),
                        client.putQuotas(name, new Participant.Quotas(null, 0L)),
                        client.setAvailability(name, false))
                .join();

        assertThat(lines).allSatisfy(line -> assertThat(forwardLine(line)).isEqualTo(412));
        assertThat(forwardLine(otherField)).isEqualTo(200);
    }

    @Test
    void keepsALaterApprovalUrlAfterAnAbandonedSwitchToPull() throws Exception {
        String name = "abandoned-delivery";
        client.putParticipant(name).join();
        EndpointChanges changes =
                EndpointChanges.NONE.withDelivery(Participant.Delivery.PULL).withApprovesDebits(false);
        String line = captureUpdate(proxied -> proxied.updateEndpoints(name, changes));

        client.setApprovalUrl(name, "http://127.0.0.1:1/").join();

        assertThat(forwardLine(line)).isEqualTo(412);
    }

    @Test
    void appliesAnUpdateThatAnIdenticalOneHasOvertaken() throws Exception {
        String name = "identical-updates";
        client.putParticipant(name).join();
        List<Function<SagaledgerClient, CompletableFuture<?>>> updates = List.of(
                sender -> sender.updateEndpoints(name, EndpointChanges.NONE.withBic("IDENDEFF")),
                sender -> sender.putQuotas(name, new Participant.Quotas(null, null)));

        for (var update : updates) {
            assertThat(overtakeUpdate(update, update)).isCompleted();
        }
    }

    @Test
    void mergesAQuotaWithAConcurrentChangeOfAnotherOne() throws Exception {
        String name = "concurrent-quotas";
        client.putParticipant(name).join();

        assertThat(overtakeUpdate(
                        sender -> sender.updateQuotas(name, quotas -> new Participant.Quotas(500L, quotas.openSagas())),
                        sender -> sender.putQuotas(name, new Participant.Quotas(null, 0L))))
                .isCompleted();
        assertThat(overtakeUpdate(
                        sender -> sender.updateQuotas(name, quotas -> new Participant.Quotas(900L, quotas.openSagas())),
                        sender -> sender.updateQuotas(name, quotas -> new Participant.Quotas(5L, quotas.openSagas()))))
                .isCompletedExceptionally();

        assertThat(client.putParticipant(name).join().quotas()).isEqualTo(new Participant.Quotas(5L, 0L));
    }

    @Test
    @ExpectedToFail(value = "F977", withExceptions = MultipleFailuresError.class)
    void keepsAClosureAfterAnAbandonedFreeze() throws Exception {
        long id = createAccount(882_400);
        String freeze = captureUpdate(proxied -> proxied.setAccountStatus(id, Account.Status.FROZEN));
        client.setAccountStatus(id, Account.Status.CLOSED).join();

        assertThat(forwardLine(freeze)).isIn(200, 412);

        Account.Status status = client.getAccount(id).join().status();
        assertAll(() -> assertThat(status).isEqualTo(Account.Status.CLOSED));
    }

    @Test
    void answersARepeatedKeyAlthoughTheVersionHasChanged() {
        long id = createAccount(882_200);
        Alias.Name alias = Alias.Name.ofEmail("repeated-key@example.com");
        client.createAlias(alias, id).join();
        SagaledgerClient keyed = client.withUpdateKey("repeated");
        keyed.setAccountStatus(id, Account.Status.OPEN).join();
        keyed.deleteAlias(alias).join();
        client.setAccountStatus(id, Account.Status.FROZEN).join();

        assertThat(keyed.setAccountStatus(id, Account.Status.OPEN).join().status())
                .isEqualTo(Account.Status.FROZEN);
        assertThat(keyed.deleteAlias(alias).join().account()).isNull();
    }

    private long createAccount(long id) {
        return client.createAccount(new NewAccount(id, "NZD", null, 0, null))
                .join()
                .id();
    }

    /** Applies {@code concurrent} between the reads and the first write of {@code update}, and returns the result of {@code update} when it is done. */
    private CompletableFuture<?> overtakeUpdate(
            Function<SagaledgerClient, CompletableFuture<?>> update,
            Function<SagaledgerClient, CompletableFuture<?>> concurrent)
            throws IOException {
        var overtaken = new AtomicBoolean();
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            try (exchange) {
                String body = readBody(exchange);
                if (isUpdate(body) && !overtaken.getAndSet(true)) {
                    concurrent.apply(client).join();
                }
                forwardRequest(exchange, body);
            } catch (Exception exception) {
                throw new IOException(exception);
            }
        });
        proxy.start();
        try (var proxied = createClient(proxy)) {
            CompletableFuture<?> result = update.apply(proxied);
            result.handle((_, _) -> true).join();
            assertThat(overtaken).isTrue();
            return result;
        } finally {
            proxy.stop(0);
        }
    }

    private SagaledgerClient createClient(HttpServer proxy) {
        URI url = URI.create("http://127.0.0.1:" + proxy.getAddress().getPort());
        return new SagaledgerClient(new ClientConfig(List.of(url), token));
    }

    private static String readBody(HttpExchange exchange) throws IOException {
        return new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    }

    private static boolean isUpdate(String body) throws IOException {
        return new ObjectMapper().readTree(body).has("key");
    }

    private void forwardRequest(HttpExchange exchange, String body) throws Exception {
        String response = "{}";
        if (!body.isEmpty()) {
            response = api.getResult("POST /v1/batch", null, body) + "\n";
        } else if (exchange.getRequestURI().getPath().equals("/v1/participants")) {
            response =
                    api.getResult("GET " + exchange.getRequestURI(), null, "").toString();
        }
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write(response.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the batch line of the update. The proxy answers the reads before it. */
    private String captureUpdate(Function<SagaledgerClient, CompletableFuture<?>> update) throws IOException {
        var captured = new CompletableFuture<String>();
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> forwardUnlessUpdate(exchange, captured));
        proxy.start();
        try (var proxied = createClient(proxy)) {
            var _ = update.apply(proxied);
            return captured.join();
        } finally {
            proxy.stop(0);
        }
    }

    private void forwardUnlessUpdate(HttpExchange exchange, CompletableFuture<String> captured) throws IOException {
        String body = readBody(exchange);
        if (isUpdate(body)) {
            captured.complete(body);
            return;
        }
        try (exchange) {
            forwardRequest(exchange, body);
        } catch (Exception exception) {
            captured.completeExceptionally(exception);
        }
    }

    private int forwardLine(String line) throws Exception {
        while (true) {
            JsonNode result = api.getResult("POST /v1/batch", null, line);
            if (!ApiCaller.RETRYABLE_STATUSES.contains(result.get("status").asInt())) {
                return result.get("status").asInt();
            }
            Thread.sleep(50);
        }
    }
}
