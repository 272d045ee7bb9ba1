package io.sagaledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConditionalUpdateTest {
    private static final MockNode.Response STALE = new MockNode.Response(412, "{\"code\":\"precondition_failed\"}");
    private static final Alias.Name ALIAS = Alias.Name.ofEmail("name@example.com");

    @Test
    void sendsARestrictionWithoutAReadOrACondition() throws Exception {
        try (var node = new MockNode(request -> new MockNode.Response(200, "{}"));
                var client = node.createClient()) {
            client.setAccountStatus(1, Account.Status.FROZEN).join();
            client.setParticipantStatus("bank", Participant.Status.SUSPENDED).join();
            client.putCap("bank", "EUR", 0).join();

            assertThat(describeRequests(node)).containsExactly("update_account", "update_participant", "put_cap");
        }
    }

    @Test
    void failsAnUnfreezeThatARepeatedFreezeHasOvertaken() throws Exception {
        var version = new AtomicInteger(3);
        try (var node = new MockNode(request -> isRead(request)
                        ? createResponse("{'status':'frozen','version':%d}", version.getAndIncrement())
                        : STALE);
                var client = node.createClient()) {
            assertThat(getStatus(client.setAccountStatus(1, Account.Status.OPEN)))
                    .isEqualTo(412);
            assertThat(describeRequests(node)).containsExactly("get_account", "update_account 3", "get_account");
        }
    }

    @Test
    void repeatsAnUnfreezeAfterAConcurrentChangeOfTheLimits() throws Exception {
        var version = new AtomicInteger(3);
        try (var node = new MockNode(request -> isRead(request)
                        ? createResponse(
                                "{'status':'frozen','version':%d,'operator_controls':{'limits':{'daily':%<d}}}",
                                version.getAndIncrement())
                        : answerAtVersion(request, 4));
                var client = node.createClient()) {
            client.setAccountStatus(1, Account.Status.OPEN).join();

            assertThat(describeRequests(node)).endsWith("update_account 4");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 51})
    void repeatsACapOnlyIfItDoesNotExceedTheOneThatOvertookIt(long amount) throws Exception {
        var version = new AtomicInteger(3);
        try (var node = new MockNode(request -> switch (request.body().get("op").asText()) {
                    case "get_settings_version" -> createResponse("{'version':%d}", version.getAndIncrement());
                    case "get_cap" -> createResponse("{'amount':%d}", 50);
                    default -> answerAtVersion(request, 4);
                });
                var client = node.createClient()) {
            assertThat(getStatus(client.putCap("bank", "EUR", amount))).isEqualTo(amount == 50 ? 200 : 412);
        }
    }

    @Test
    void omitsTheConditionUntilTheClusterSupportsIt() throws Exception {
        try (var node = new MockNode(request -> request.body().has("if_match")
                        ? new MockNode.Response(
                                409,
                                "{\"code\":\"conflict\",\"detail\":\"The request needs feature_level=6, but shard=0 has feature_level=5.\"}")
                        : createResponse("{'version':%d}", 2));
                var client = node.createClient()) {
            client.updateAlias(ALIAS, 7).join();

            assertThat(describeRequests(node)).containsExactly("lookup_alias", "update_alias 2", "update_alias");
        }
    }

    @Test
    void keepsTheConditionAfterAnotherConflict() throws Exception {
        try (var node = new MockNode(request -> isRead(request)
                        ? createResponse("{'version':%d}", 2)
                        : new MockNode.Response(409, "{\"code\":\"conflict\",\"detail\":\"The BIC is in use.\"}"));
                var client = node.createClient()) {
            assertThat(getStatus(client.setApprovalUrl("bank", null))).isEqualTo(409);

            assertThat(describeRequests(node)).containsExactly("get_settings_version", "update_participant 2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsNoUpdateAfterACancellationOrTimeoutDuringItsRead(boolean cancels) throws Exception {
        var release = new CountDownLatch(1);
        try (var node = new MockNode(request -> {
                    release.await();
                    return createResponse("{'version':%d}", 2);
                });
                var client = node.createClient()) {
            CompletableFuture<Alias> move = client.updateAlias(ALIAS, 7);
            node.getRequests().take();
            if (cancels) {
                assertThat(move.cancel(true)).isTrue();
            } else {
                assertThat(catchThrowable(move.orTimeout(1, TimeUnit.MILLISECONDS)::join))
                        .hasCauseInstanceOf(TimeoutException.class);
            }

            release.countDown();
            client.getAccount(1).join();
            client.getAccount(1).join();

            assertThat(describeRequests(node)).containsOnly("get_account");
        }
    }

    private static boolean isRead(MockNode.Request request) {
        return request.body().get("op").asText().startsWith("get_");
    }

    private static MockNode.Response answerAtVersion(MockNode.Request request, int version) {
        return request.body().path("if_match").asInt() == version ? new MockNode.Response(200, "{}") : STALE;
    }

    private static MockNode.Response createResponse(String template, int value) {
        return new MockNode.Response(200, template.replace('\'', '"').formatted(value));
    }

    private static int getStatus(CompletableFuture<?> update) {
        return update.handle((value, failure) -> failure == null ? 200 : ((SagaledgerException) failure).getStatus())
                .join();
    }

    private static List<String> describeRequests(MockNode node) {
        return node.getRequests().stream()
                .map(request -> (request.body().get("op").asText() + " "
                                + request.body().path("if_match").asText())
                        .strip())
                .toList();
    }
}
