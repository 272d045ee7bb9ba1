package io.sagaledger.bench.cluster;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.bench.check.AccountRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/**
 * The generators that share one run, and this one's position among them. They pass numbers to each other as the limits of empty
 * accounts, so they need not know each other's addresses.
 *
 * @param index from 0
 * @param runId equal in all generators of a run, and different from that of any other run
 */
public record GeneratorGroup(int index, int count, long runId) {
    public static final int MAX_COUNT = 64;

    private static final int ADDRESS_BYTES = 16;
    private static final int IPV4_MAPPING_OFFSET = 10;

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
        return Instant.ofEpochMilli(Collections.max(exchangeValue(admin, currency, "start", readyMillis)));
    }

    /** Waits until every generator has called this with {@code topic}. */
    public void waitForAll(OperatorApi admin, String currency, String topic) throws IOException, InterruptedException {
        exchangeValue(admin, currency, topic, 0);
    }

    /** Returns the {@code address} of each generator, by its index. */
    public List<InetSocketAddress> exchangeAddress(OperatorApi admin, String currency, InetSocketAddress address)
            throws IOException, InterruptedException {
        // An IPv4 address takes its mapped form, which InetAddress converts back.
        byte[] host = address.getAddress().getAddress();
        IntBuffer words = ByteBuffer.allocate(ADDRESS_BYTES)
                .putShort(IPV4_MAPPING_OFFSET, (short) -1)
                .put(ADDRESS_BYTES - host.length, host)
                .asIntBuffer();
        int wordCount = words.capacity();
        List<List<Long>> values = OperatorApi.callConcurrently(
                wordCount + 1,
                part -> exchangeValue(
                        admin,
                        currency,
                        "address_" + part,
                        part < wordCount ? Integer.toUnsignedLong(words.get(part)) : address.getPort()));
        List<InetSocketAddress> addresses = new ArrayList<>();
        for (int peerIndex = 0; peerIndex < count; peerIndex++) {
            ByteBuffer peerHost = ByteBuffer.allocate(ADDRESS_BYTES);
            for (int part = 0; part < wordCount; part++) {
                peerHost.putInt(values.get(part).get(peerIndex).intValue());
            }
            addresses.add(new InetSocketAddress(
                    InetAddress.getByAddress(peerHost.array()),
                    values.getLast().get(peerIndex).intValue()));
        }
        return addresses;
    }

    /** Returns the {@code value} of each generator, by its index. A value is from 0 to 2^52. */
    private List<Long> exchangeValue(OperatorApi admin, String currency, String topic, long value)
            throws IOException, InterruptedException {
        if (count > 1) {
            // A limit is at least 1.
            admin.createAccountWithLimit(computeAccountId(topic, index), currency, value + 1);
        }
        return OperatorApi.callConcurrently(
                count, peerIndex -> peerIndex == index ? value : waitForLimit(admin, topic, peerIndex) - 1);
    }

    private long waitForLimit(OperatorApi admin, String topic, int senderIndex)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (System.nanoTime() < deadlineNanos) {
            OptionalLong limit = admin.findAccountLimit(computeAccountId(topic, senderIndex));
            if (limit.isPresent()) {
                return limit.getAsLong();
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new IOException(
                "generator %d/%d did not reach stage=%s within %d minutes; all generators need the same --start-at"
                        .formatted(senderIndex + 1, count, topic, TIMEOUT.toMinutes()));
    }

    private long computeAccountId(String topic, int senderIndex) {
        long hash = Hashing.komihash5_0()
                .hashStream()
                .putLong(runId)
                .putString(topic)
                .putInt(senderIndex)
                .getAsLong();
        return FIRST_ACCOUNT_ID + Long.remainderUnsigned(hash, ACCOUNT_ID_COUNT);
    }
}
