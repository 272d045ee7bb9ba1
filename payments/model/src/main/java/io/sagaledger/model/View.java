package io.sagaledger.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a route answers with: a shard's {@link Response}, or a part of one that only a gateway holds. */
public sealed interface View
        permits Response,
                View.RecallPage,
                View.RefundedTransfer,
                View.Participant,
                View.Participants,
                View.SettingsVersion,
                View.Availability,
                View.Operators,
                View.AuditLogPage,
                View.SigningSecret,
                View.Token,
                View.TransferGroup,
                View.Revocation,
                View.Fee,
                View.Fees,
                View.Cap,
                View.CapExposure,
                View.AliasWithValue,
                View.Currencies,
                View.RetentionPeriods {
    /** Returns the transfers that this view contains. */
    default List<Response.Transfer> listTransfers() {
        return List.of();
    }

    /** A transfer with the total of its completed refunds. */
    record RefundedTransfer(Response.Transfer transfer, long refundedAmount) implements View {
        /** The history that had the total is deleted. */
        public static final long UNKNOWN_AMOUNT = -1;

        @Override
        public List<Response.Transfer> listTransfers() {
            return List.of(transfer);
        }
    }

    /** One participant, with its signing secret. */
    record Participant(Settings.Participant participant) implements View {}

    record Availability(String name, boolean available) implements View {}

    /** All participants, with the ids of their tokens. */
    record Participants(Settings settings) implements View {}

    record SettingsVersion(long version) implements View {}

    record Operators(OperatorTokens tokens) implements View {}

    /** {@code nextCursor} is null on the last page. */
    record AuditLogPage(
            List<AuditLogRecord> records, @Nullable String nextCursor) implements View {}

    record SigningSecret(Settings.Participant participant) implements View {}

    /** {@code missingLegIndexes} are those whose transfers a forced recovery has lost, or the retention has deleted. */
    record TransferGroup(
            Response.GroupStatus status,
            List<Response.Transfer> legs,
            List<Integer> missingLegIndexes,
            Map<TransferId, Long> refundedAmounts)
            implements View {
        @Override
        public List<Response.Transfer> listTransfers() {
            return legs;
        }
    }

    record Token(int id, String secret) implements View {}

    record Revocation(int tokenId, List<Integer> remainingTokenIds) implements View {}

    record Currencies(List<String> registered) implements View {}

    record Fee(String currency, Settings.FeeSchedule schedule) implements View {}

    record Fees(Map<String, Settings.FeeSchedule> schedules) implements View {}

    /** {@code amount} is null after a removal. */
    record Cap(
            String participant, String currency, @Nullable Long amount) implements View {}

    record CapExposure(ExposureTable.Exposure exposure) implements View {}

    /** An alias with the normalized {@code value} of the request, which no shard has. */
    record AliasWithValue(Response.Alias alias, String value) implements View {}

    record RetentionPeriods(Retention retention) implements View {}

    record RecallPage(Response.HoldPage page) implements View {}
}
