package io.sagaledger.model;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The totals sent, received and paid in fees, by participant and currency. A total has 124 bits, because turnover is unbounded. The table of a
 * settlement window also counts the payments.
 */
public final class PositionTable {
    /** The participant id above 32 bits of currency number. */
    private static final int KEY = 0;

    // A total has two columns: its LOW_BITS lowest bits, and the others.
    private static final int SENT = 1;
    private static final int RECEIVED = 3;
    private static final int FEES = 5;
    private static final int COLUMN_COUNT = 7;

    private static final int SENT_COUNT = 7;
    private static final int RECEIVED_COUNT = 8;
    private static final int COUNTED_COLUMN_COUNT = 9;
    private static final int LOW_BITS = 62;
    private static final long CURRENCY_MASK = (1L << Integer.SIZE) - 1;

    private static final Comparator<Position> ORDER = Comparator.comparing(
                    (Position position) -> Objects.toString(position.participant(), ""))
            .thenComparing(Position::currency);

    private final LongIntHashMap offsetsByKey = new LongIntHashMap();
    private final LongHashSet currencyNumbers = new LongHashSet();
    private final LongArrayList rows = new LongArrayList();
    private final int columnCount;

    /** One participant's totals in one currency; {@code participant} is null for the operator's accounts. */
    public record Position(
            @Nullable String participant, String currency, BigInteger sent, BigInteger received, BigInteger fees) {}

    public record CountedPosition(Position position, long sentCount, long receivedCount) {}

    public PositionTable() {
        this(COLUMN_COUNT);
    }

    private PositionTable(int columnCount) {
        this.columnCount = columnCount;
    }

    public static PositionTable createWithCounts() {
        return new PositionTable(COUNTED_COLUMN_COUNT);
    }

    public int size() {
        return offsetsByKey.size();
    }

    /** Counts both sides of a payment at once, so the totals sent and received are equal in every table. */
    public void addPayment(int payerParticipantId, int payeeParticipantId, long currencyNumber, long amount, long fee) {
        int payerOffset = findOrInsert(toKey(payerParticipantId, currencyNumber));
        addAmount(payerOffset + SENT, amount, 0);
        addAmount(payerOffset + FEES, fee, 0);
        int payeeOffset = findOrInsert(toKey(payeeParticipantId, currencyNumber));
        addAmount(payeeOffset + RECEIVED, amount, 0);
        if (columnCount == COUNTED_COLUMN_COUNT) {
            rows.buffer[payerOffset + SENT_COUNT]++;
            rows.buffer[payeeOffset + RECEIVED_COUNT]++;
        }
    }

    /** Adds the result of {@code copyRows} of another table with the same columns. */
    public void addRows(long[] source) {
        addRows(source, columnCount);
    }

    /** Adds the result of {@code copyRows} of a table with counts. */
    public void addCountedRows(long[] source) {
        addRows(source, COUNTED_COLUMN_COUNT);
    }

    private void addRows(long[] source, int sourceColumnCount) {
        for (int sourceOffset = 0; sourceOffset < source.length; sourceOffset += sourceColumnCount) {
            int offset = findOrInsert(source[sourceOffset + KEY]);
            for (int column = SENT; column < COLUMN_COUNT; column += 2) {
                addAmount(offset + column, source[sourceOffset + column], source[sourceOffset + column + 1]);
            }
            for (int column = COLUMN_COUNT; column < columnCount; column++) {
                rows.buffer[offset + column] += source[sourceOffset + column];
            }
        }
    }

    /** Returns the total sent less the total received. */
    public BigInteger getNetSentAmount(long capId) {
        int offset = offsetsByKey.getOrDefault(capId, -1);
        return offset < 0
                ? BigInteger.ZERO
                : getTotal(rows.buffer, offset + SENT).subtract(getTotal(rows.buffer, offset + RECEIVED));
    }

    /** Passes each {@link #getNetSentAmount} and its cap id to {@code action}. */
    public void forEachNetSentAmount(ObjLongConsumer<BigInteger> action) {
        for (int offset = 0; offset < rows.size(); offset += columnCount) {
            action.accept(getNetSentAmount(rows.get(offset + KEY)), rows.get(offset + KEY));
        }
    }

    public long[] copyRows() {
        return rows.toArray();
    }

    /** {@code participantId} may be {@link Response.Positions#ALL_PARTICIPANTS}. */
    public long[] copyRows(int participantId) {
        if (participantId == Response.Positions.ALL_PARTICIPANTS) {
            return copyRows();
        }
        LongArrayList copy = new LongArrayList();
        // The set's own order differs between instances.
        long[] sortedNumbers = currencyNumbers.toArray();
        Arrays.sort(sortedNumbers);
        for (long currencyNumber : sortedNumbers) {
            int offset = offsetsByKey.getOrDefault(toKey(participantId, currencyNumber), -1);
            if (offset >= 0) {
                copy.add(rows.buffer, offset, columnCount);
            }
        }
        return copy.toArray();
    }

    /** Like {@link #copyRows()}, in {@code partCount} parts. {@code partSelector} maps a participant id to the index of its part. */
    public List<long[]> splitRows(int partCount, IntUnaryOperator partSelector) {
        List<LongArrayList> parts =
                Stream.generate(LongArrayList::new).limit(partCount).toList();
        for (int offset = 0; offset < rows.size(); offset += columnCount) {
            parts.get(partSelector.applyAsInt((int) (rows.get(offset + KEY) >>> Integer.SIZE)))
                    .add(rows.buffer, offset, columnCount);
        }
        return parts.stream().map(LongArrayList::toArray).toList();
    }

    /** Decodes the result of {@code copyRows}, in the order of participant and currency. */
    static List<Position> listPositions(long[] source, Map<Integer, String> namesById) {
        return IntStream.range(0, source.length / COLUMN_COUNT)
                .mapToObj(index -> readPosition(source, index * COLUMN_COUNT, namesById))
                .sorted(ORDER)
                .toList();
    }

    /** Like {@link #listPositions}, for a table with counts. */
    static List<CountedPosition> listCountedPositions(long[] source, Map<Integer, String> namesById) {
        return IntStream.iterate(0, offset -> offset < source.length, offset -> offset + COUNTED_COLUMN_COUNT)
                .mapToObj(offset -> new CountedPosition(
                        readPosition(source, offset, namesById),
                        source[offset + SENT_COUNT],
                        source[offset + RECEIVED_COUNT]))
                .sorted(Comparator.comparing(CountedPosition::position, ORDER))
                .toList();
    }

    private static Position readPosition(long[] source, int offset, Map<Integer, String> namesById) {
        return new Position(
                namesById.get((int) (source[offset + KEY] >>> Integer.SIZE)),
                CurrencyCodes.toCode(source[offset + KEY] & CURRENCY_MASK),
                getTotal(source, offset + SENT),
                getTotal(source, offset + RECEIVED),
                getTotal(source, offset + FEES));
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
        rows.resize(offset + columnCount);
        rows.set(offset + KEY, key);
        offsetsByKey.put(key, offset);
        currencyNumbers.add(key & CURRENCY_MASK);
        return offset;
    }

    private static long toKey(int participantId, long currencyNumber) {
        return NetDebitCap.toId(participantId, currencyNumber);
    }
}
