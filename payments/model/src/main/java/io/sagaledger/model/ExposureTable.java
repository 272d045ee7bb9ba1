package io.sagaledger.model;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongLongHashMap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums the terms of exposures by cap id. Only {@link Term#NET_SENT} can exceed a long. Its row then has the lowest 64 bits, and the row of the
 * complemented cap id has the multiples of {@link #HIGH_UNIT}. That id names no participant, so a node of release 0.5.0 ignores the row.
 */
public final class ExposureTable {
    public enum Term {
        RESERVED,
        /** The completed payments sent, less those received. */
        NET_SENT,
        SETTLED,
        /** The cap's amount plus 1, or 0 without a cap. */
        CAP
    }

    /** The cap id precedes the terms. */
    private static final int COLUMN_COUNT = 1 + Term.values().length;

    /** The remainders of 2^15 shards sum to less than 2^63. */
    private static final BigInteger HIGH_UNIT = BigInteger.ONE.shiftLeft(48);

    private final LongIntHashMap offsetsByCapId = new LongIntHashMap();
    private final LongArrayList rows = new LongArrayList();

    /** One participant's exposure in one currency; {@code capAmount} is null without a cap. */
    public record Exposure(
            String participant,
            String currency,
            @Nullable Long capAmount,
            long reserved,
            BigInteger netSent,
            long settled) {
        public BigInteger getAmount() {
            return netSent.add(BigInteger.valueOf(reserved - settled));
        }

        /** Returns what the participant can still pay, which is negative above the cap, or null without a cap. */
        public @Nullable BigInteger getHeadroom() {
            return capAmount == null ? null : BigInteger.valueOf(capAmount).subtract(getAmount());
        }
    }

    /** Settlements keep their row even if they sum to 0, so that a participant's report names it whenever it has any. */
    public void addTerm(long capId, Term term, long amount) {
        if (amount != 0 || term == Term.SETTLED) {
            int offset = findOrInsert(capId);
            rows.buffer[offset + 1 + term.ordinal()] += amount;
        }
    }

    public void addNetSentAmount(long capId, BigInteger amount) {
        addTerm(capId, Term.NET_SENT, amount.longValue());
        long highUnitCount = amount.divide(HIGH_UNIT).longValueExact();
        if (highUnitCount != 0) {
            findOrInsert(capId);
            addTerm(~capId, Term.NET_SENT, highUnitCount);
        }
    }

    /** Adds the result of {@link #copyRows} of another table. */
    public void addRows(long[] source) {
        for (int sourceOffset = 0; sourceOffset < source.length; sourceOffset += COLUMN_COUNT) {
            int offset = findOrInsert(source[sourceOffset]);
            for (int column = 1; column < COLUMN_COUNT; column++) {
                rows.buffer[offset + column] += source[sourceOffset + column];
            }
        }
    }

    /** Returns the rows in the order of their cap ids, because the terms come from hash maps whose order differs between runs. */
    public long[] copyRows() {
        var sorted = new LongArrayList(rows.size());
        Arrays.stream(offsetsByCapId.keys().toArray())
                .sorted()
                .forEach(capId -> sorted.add(rows.buffer, offsetsByCapId.get(capId), COLUMN_COUNT));
        return sorted.toArray();
    }

    /** Decodes the rows that have a name, in the order of participant and currency. */
    static List<Exposure> listExposures(ParticipantRows source) {
        long[] values = source.values();
        var highUnitCountsByCapId = new LongLongHashMap();
        for (int offset = 0; offset < values.length && values[offset] < 0; offset += COLUMN_COUNT) {
            highUnitCountsByCapId.put(~values[offset], values[offset + 1 + Term.NET_SENT.ordinal()]);
        }
        List<Exposure> exposures = new ArrayList<>();
        for (int offset = 0; offset < values.length; offset += COLUMN_COUNT) {
            String name = source.namesById().get(NetDebitCap.getParticipantId(values[offset]));
            long capTerm = values[offset + 1 + Term.CAP.ordinal()];
            if (name != null) {
                exposures.add(new Exposure(
                        name,
                        NetDebitCap.getCurrency(values[offset]),
                        capTerm == 0 ? null : capTerm - 1,
                        values[offset + 1 + Term.RESERVED.ordinal()],
                        combineParts(
                                highUnitCountsByCapId.get(values[offset]),
                                values[offset + 1 + Term.NET_SENT.ordinal()]),
                        values[offset + 1 + Term.SETTLED.ordinal()]));
            }
        }
        exposures.sort(Comparator.comparing(Exposure::participant).thenComparing(Exposure::currency));
        return exposures;
    }

    private static BigInteger combineParts(long highUnitCount, long lowBits) {
        BigInteger approximation = HIGH_UNIT.multiply(BigInteger.valueOf(highUnitCount));
        return approximation.add(BigInteger.valueOf(lowBits - approximation.longValue()));
    }

    private int findOrInsert(long capId) {
        int offset = offsetsByCapId.getOrDefault(capId, rows.size());
        if (offset == rows.size()) {
            rows.resize(offset + COLUMN_COUNT);
            rows.set(offset, capId);
            offsetsByCapId.put(capId, offset);
        }
        return offset;
    }
}
