package io.sagaledger.bench.cluster;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.bench.check.AccountRange;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;

/**
 * The generators that share one run, and this one's position among them. They pass numbers to each other as the limits of empty
 * accounts, so they need no connection but those to the cluster.
 *
 * @param index from 0
 * @param runId equal in all generators of a run, and different from that of any other run
 */
public record GeneratorGroup(int index, int count, long runId) {
    public static final int MAX_COUNT = 64;

    /** The values that can be exchanged are from 0 to this. */
    public static final long MAX_VALUE = (1L << 52) - 1;

    /** Above every generator's accounts, and below those of a flood. */
    private static final long FIRST_ACCOUNT_ID = AccountRange.MAX_ID / 16 * 9;

    private static final long ACCOUNT_ID_COUNT = AccountRange.MAX_ID / 16;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Allows for a generator that creates or checks 100 M accounts more slowly than the others. */
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    /** Covers the time in which every generator learns that the last one is ready. */
    private static final Duration START_DELAY = Duration.ofSeconds(3);

    /** Returns this generator's part of {@code accounts}. */
    public AccountRange selectAccounts(AccountRange accounts) {
        long startOffset = (long) accounts.count() * index / count;
        long endOffset = (long) accounts.count() * (index + 1) / count;
        return new AccountRange(accounts.firstId() + startOffset, (int) (endOffset - startOffset));
    }

    /** Waits until every generator has called this, and returns the same time to each, which is not before {@code earliestStart}. */
    public Instant agreeOnStartTime(OperatorApi admin, String currency, Instant earliestStart)
            throws IOException, InterruptedException {
        if (count == 1) {
            return earliestStart;
        }
        long readyMillis = Math.max(
                earliestStart.toEpochMilli(), Instant.now().plus(START_DELAY).toEpochMilli());
        return Instant.ofEpochMilli(Collections.max(exchangeValues(admin, currency, "start", _ -> readyMillis)));
    }

    /** Gives each generator its value, and returns the values that the generators have given to this one, by their index. */
    public List<Long> exchangeValues(
            OperatorApi admin, String currency, String topic, IntToLongFunction valuesByReceiver)
            throws IOException, InterruptedException {
        return OperatorApi.callConcurrently(count, peerIndex -> {
            long value = valuesByReceiver.applyAsLong(peerIndex);
            if (peerIndex == index) {
                return value;
            }
            // A limit is at least 1.
            admin.createAccountWithLimit(computeAccountId(topic, index, peerIndex), currency, value + 1);
            return waitForLimit(admin, topic, peerIndex) - 1;
        });
    }

    private long waitForLimit(OperatorApi admin, String topic, int senderIndex)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (System.nanoTime() < deadlineNanos) {
            OptionalLong limit = admin.findAccountLimit(computeAccountId(topic, senderIndex, index));
            if (limit.isPresent()) {
                return limit.getAsLong();
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new IOException(
                "generator %d/%d did not reach stage=%s within %d minutes; all generators need the same --start-at"
                        .formatted(senderIndex + 1, count, topic, TIMEOUT.toMinutes()));
    }

    private long computeAccountId(String topic, int senderIndex, int receiverIndex) {
        long hash = Hashing.komihash5_0()
                .hashStream()
                .putLong(runId)
                .putString(topic)
                .putInt(senderIndex)
                .putInt(receiverIndex)
                .getAsLong();
        return FIRST_ACCOUNT_ID + Long.remainderUnsigned(hash, ACCOUNT_ID_COUNT);
    }
}
