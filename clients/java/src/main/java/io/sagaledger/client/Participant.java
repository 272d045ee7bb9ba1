package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A member bank.
 *
 * @param signingSecret the HMAC key of the requests to {@code approvalUrl} and {@code creditApprovalUrl}
 */
public record Participant(
        String name,
        @JsonInclude @Nullable String approvalUrl,
        String signingSecret,
        @Nullable Quotas quotas,
        @JsonInclude @Nullable String creditApprovalUrl,
        Status status,
        List<IdRange> accountIdRanges,
        Delivery delivery,
        boolean approvesDebits,
        boolean approvesCredits,
        int maxStreams,
        boolean available,
        @JsonInclude @Nullable String bic,
        MessageFormat messageFormat) {
    private static final int DEFAULT_MAX_STREAMS = 8;

    public Participant(
            String name,
            @Nullable String approvalUrl,
            String signingSecret,
            @Nullable Quotas quotas,
            @Nullable String creditApprovalUrl,
            Status status,
            List<IdRange> accountIdRanges) {
        this(
                name,
                approvalUrl,
                signingSecret,
                quotas,
                creditApprovalUrl,
                status,
                accountIdRanges,
                Delivery.PUSH,
                approvalUrl != null,
                creditApprovalUrl != null,
                DEFAULT_MAX_STREAMS,
                true,
                null,
                MessageFormat.JSON);
    }

    public Participant(String name, @Nullable String approvalUrl, String signingSecret, @Nullable Quotas quotas) {
        this(name, approvalUrl, signingSecret, quotas, null, Status.ACTIVE, List.of());
    }

    public Participant(String name, @Nullable String approvalUrl, String signingSecret) {
        this(name, approvalUrl, signingSecret, null);
    }

    /** A suspended participant neither sends nor receives payments, and creates no accounts. */
    public enum Status {
        @JsonProperty("active")
        ACTIVE,
        @JsonProperty("suspended")
        SUSPENDED
    }

    /** Whether approval requests and notices are posted to the participant's URLs, or read from its message streams. */
    public enum Delivery {
        @JsonProperty("push")
        PUSH,
        @JsonProperty("pull")
        PULL
    }

    /** Whether the participant's messages have an ISO 20022 {@link Message#document}. */
    public enum MessageFormat {
        @JsonProperty("json")
        JSON,
        @JsonProperty("iso20022")
        ISO20022
    }

    /** {@code available} is false while the participant is signed off. */
    public record Availability(String name, boolean available) {}

    /** The account ids from {@code from} to {@code to}, both inclusive. */
    public record IdRange(long from, long to) {}

    /** The most that a participant may have in the whole cluster; null is unlimited. */
    public record Quotas(
            @Nullable Long accounts,
            @Nullable Long openSagas,
            @Nullable Long aliases) {
        public Quotas(@Nullable Long accounts, @Nullable Long openSagas) {
            this(accounts, openSagas, null);
        }
    }

    /** The newest signing secret, and how many earlier ones still sign each post. */
    public record SigningSecret(String name, String signingSecret, int previousSecretCount) {
        /** Omits the signing secret. */
        @Override
        public String toString() {
            return "SigningSecret[name=%s, previousSecretCount=%d]".formatted(name, previousSecretCount);
        }
    }

    /**
     * What a participant uses in the whole cluster.
     *
     * @param name null for the operator
     * @param requests those of the last minute, of which {@code refusals} got 429
     */
    public record Usage(
            @JsonInclude @Nullable String name,
            double requestsPerS,
            long requests,
            long refusals,
            long accounts,
            long openSagas,
            long aliases) {}

    /** The result of releasing a participant's holds. */
    public record ReleasedHolds(long released) {}

    /** A participant in a listing, with the ids of its valid tokens. */
    public record Summary(
            String name,
            @JsonInclude @Nullable String approvalUrl,
            List<Integer> tokenIds,
            @Nullable Quotas quotas,
            @JsonInclude @Nullable String creditApprovalUrl,
            Status status,
            List<IdRange> accountIdRanges,
            Delivery delivery,
            boolean approvesDebits,
            boolean approvesCredits,
            int maxStreams,
            boolean available,
            @JsonInclude @Nullable String bic,
            MessageFormat messageFormat) {
        public Summary(
                String name,
                @Nullable String approvalUrl,
                List<Integer> tokenIds,
                @Nullable Quotas quotas,
                @Nullable String creditApprovalUrl,
                Status status,
                List<IdRange> accountIdRanges) {
            this(
                    name,
                    approvalUrl,
                    tokenIds,
                    quotas,
                    creditApprovalUrl,
                    status,
                    accountIdRanges,
                    Delivery.PUSH,
                    approvalUrl != null,
                    creditApprovalUrl != null,
                    DEFAULT_MAX_STREAMS,
                    true,
                    null,
                    MessageFormat.JSON);
        }

        public Summary(String name, @Nullable String approvalUrl, List<Integer> tokenIds, @Nullable Quotas quotas) {
            this(name, approvalUrl, tokenIds, quotas, null, Status.ACTIVE, List.of());
        }

        public Summary(String name, @Nullable String approvalUrl, List<Integer> tokenIds) {
            this(name, approvalUrl, tokenIds, null);
        }
    }

    /** A new bearer token. The cluster stores only its hash. */
    public record Token(int id, String token) {
        /** Omits the token. */
        @Override
        public String toString() {
            return "Token[id=%d]".formatted(id);
        }
    }

    /** The result of revoking the token {@code id}. */
    public record Revocation(int id, List<Integer> remainingTokenIds) {}

    /** Omits the signing secret. */
    @Override
    public String toString() {
        return "Participant[name=%s, approvalUrl=%s]".formatted(name, approvalUrl);
    }
}
