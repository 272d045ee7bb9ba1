package io.sagaledger.server.console;

import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.relay.DeliveryStatistics;
import io.sagaledger.relay.DeliveryStatistics.PostTimes;
import io.sagaledger.relay.EndpointId;
import io.sagaledger.server.wire.DeliveryReply.PostAges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Finds the endpoints whose posts fail at every node, although they may accept connections. */
final class FailingEndpoints {
    /** An endpoint that has answered any node this recently fails only some posts. */
    private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Owners repeat an undelivered line more often, so an older failure has no line left. */
    private static final long MAX_FAILURE_AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final long nowNanos;
    private final Map<EndpointId, PostTimes> timesByEndpoint = new HashMap<>();

    FailingEndpoints(long nowNanos) {
        this.nowNanos = nowNanos;
    }

    /** Returns ages, because the nodes' clocks have different origins. */
    static List<PostAges> listPostAges(DeliveryStatistics statistics, long nowNanos) {
        List<PostAges> endpoints = new ArrayList<>();
        statistics.getCountersByParticipant().forEach((participantId, counters) -> {
            for (ApprovalRole role : ApprovalRole.values()) {
                PostTimes times = counters.getPostTimes(role);
                PostAges.Builder ages =
                        PostAges.newBuilder().setParticipantId(participantId).setRole(role.getCode());
                if (times.answerNanos() != PostTimes.NEVER) {
                    ages.setAnswerNanos(nowNanos - times.answerNanos());
                }
                if (times.failureNanos() != PostTimes.NEVER) {
                    ages.setFailureNanos(nowNanos - times.failureNanos());
                }
                if (!times.equals(PostTimes.NONE)) {
                    endpoints.add(ages.build());
                }
            }
        });
        return endpoints;
    }

    void addPostAges(List<PostAges> endpoints, long arrivalNanos) {
        for (PostAges ages : endpoints) {
            timesByEndpoint.merge(
                    new EndpointId(ages.getParticipantId(), ApprovalRole.CODES.get(ages.getRole())),
                    new PostTimes(
                            ages.hasAnswerNanos() ? arrivalNanos - ages.getAnswerNanos() : PostTimes.NEVER,
                            ages.hasFailureNanos() ? arrivalNanos - ages.getFailureNanos() : PostTimes.NEVER),
                    PostTimes::mergeTimes);
        }
    }

    boolean hasFailingEndpoint(Settings.Participant participant) {
        return Stream.of(ApprovalRole.values())
                .anyMatch(role ->
                        participant.findEndpointUrl(role) != null && isFailing(new EndpointId(participant.id(), role)));
    }

    boolean isFailing(EndpointId endpoint) {
        PostTimes times = timesByEndpoint.getOrDefault(endpoint, PostTimes.NONE);
        return times.failureNanos() > Math.max(times.answerNanos(), nowNanos - MAX_FAILURE_AGE_NANOS)
                && times.answerNanos() < nowNanos - ANSWER_TIMEOUT_NANOS;
    }
}
