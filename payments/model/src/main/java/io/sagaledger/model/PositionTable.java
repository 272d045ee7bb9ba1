package io.sagaledger.model;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The totals sent, received and paid in fees, by participant and currency. A total has 124 bits, because turnover is unbounded. */
public final class PositionTable {
    /** The participant id above 32 bits of currency number. */
    private static final int KEY = 0;

    // A total has two columns: its LOW_BITS lowest bits, and the others.
    private static final int SENT = 1;
    private static final int RECEIVED = 3;
    private static final int FEES = 5;
    private static final int COLUMN_COUNT = 7;
    private static final int LOW_BITS = 62;
    private static final long CURRENCY_MASK = (1L << Integer.SIZE) - 1;

    private final LongIntHashMap offsetsByKey = new LongIntHashMap();
    private final LongHashSet currencyNumbers = new LongHashSet();
    private final LongArrayList rows = new LongArrayList();

    /** One participant's totals in one currency; {@code participant} is null for the operator's accounts. */
    public record Position(
            @Nullable String participant, String currency, BigInteger sent, BigInteger received, BigInteger fees) {}

    public int size() {
        return offsetsByKey.size();
    }

    /** Counts both sides of a payment at once, so the totals sent and received are equal in every table. */
    public void addPayment(int payerParticipantId, int payeeParticipantId, long currencyNumber, long amount, long fee) {
        int payerOffset = findOrInsert(toKey(payerParticipantId, currencyNumber));
        addAmount(payerOffset + SENT, amount, 0);
        addAmount(payerOffset + FEES, fee, 0);
        addAmount(findOrInsert(toKey(payeeParticipantId, currencyNumber)) + RECEIVED, amount, 0);
    }

    /** Adds the result of {@code copyRows} of another table. */
    public void addRows(long[] source) {
        for (int sourceOffset = 0; sourceOffset < source.length; sourceOffset += COLUMN_COUNT) {
            int offset = findOrInsert(source[sourceOffset + KEY]);
            for (int column = SENT; column < COLUMN_COUNT; column += 2) {
                addAmount(offset + column, source[sourceOffset + column], source[sourceOffset + column + 1]);
            }
        }
    }

    public long[] copyRows() {
        return rows.toArray();
    }

    public long[] copyRows(int participantId) {
        LongArrayList copy = new LongArrayList();
        for (long currencyNumber : currencyNumbers.toArray()) {
            int offset = offsetsByKey.getOrDefault(toKey(participantId, currencyNumber), -1);
            if (offset >= 0) {
                copy.add(rows.buffer, offset, COLUMN_COUNT);
            }
        }
        return copy.toArray();
    }

    /** Decodes the result of {@code copyRows}, in the order of participant and currency. */
    static List<Position> listPositions(long[] source, Map<Integer, String> namesById) {
        List<Position> positions = new ArrayList<>();
        for (int offset = 0; offset < source.length; offset += COLUMN_COUNT) {
            positions.add(new Position(
                    namesById.get((int) (source[offset + KEY] >>> Integer.SIZE)),
                    CurrencyCodes.toCode(source[offset + KEY] & CURRENCY_MASK),
                    getTotal(source, offset + SENT),
                    getTotal(source, offset + RECEIVED),
                    getTotal(source, offset + FEES)));
        }
        positions.sort(Comparator.comparing((Position position) -> Objects.toString(position.participant(), ""))
                .thenComparing(Position::currency));
        return positions;
    }

    private static BigInteger getTotal(long[] source, int index) {
        return BigInteger.valueOf(source[index + 1]).shiftLeft(LOW_BITS).add(BigInteger.valueOf(source[index]));
    }

    private void addAmount(int index, long lowBits, long highBits) {
        long sum = rows.buffer[index] + lowBits;
        rows.buffer[index] = sum & ((1L << LOW_BITS) - 1);
        rows.buffer[index + 1] += highBits + (sum >>> LOW_BITS);
    }

    private int findOrInsert(long key) {
        int offset = offsetsByKey.getOrDefault(key, -1);
        return offset >= 0 ? offset : insertRow(key);
    }

    private int insertRow(long key) {
        int offset = rows.size();
        rows.resize(offset + COLUMN_COUNT);
        rows.set(offset + KEY, key);
        offsetsByKey.put(key, offset);
        currencyNumbers.add(key & CURRENCY_MASK);
        return offset;
    }

    private static long toKey(int participantId, long currencyNumber) {
        return ((long) participantId << Integer.SIZE) | currencyNumber;
    }
}
