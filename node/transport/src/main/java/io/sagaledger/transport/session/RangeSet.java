package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import java.util.Map;
import java.util.TreeMap;

/** A set of numbers that are not negative, as disjoint ranges that include their start and exclude their end. */
final class RangeSet {
    private final TreeMap<Long, Long> endsByStart = new TreeMap<>();

    static RangeSet readFrom(ByteReader reader) {
        var set = new RangeSet();
        long previousEnd = 0;
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            long start = previousEnd + reader.readVarLong();
            long end = start + reader.readVarLong();
            if (start < previousEnd || end <= start) {
                throw new MalformedDataException(
                        "range start=%d end=%d does not follow previousEnd=%d".formatted(start, end, previousEnd));
            }
            set.addRange(start, end);
            previousEnd = end;
        }
        return set;
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(endsByStart.size());
        long previousEnd = 0;
        for (Map.Entry<Long, Long> range : endsByStart.entrySet()) {
            writer.writeVarLong(range.getKey() - previousEnd);
            writer.writeVarLong(range.getValue() - range.getKey());
            previousEnd = range.getValue();
        }
    }

    void addRange(long start, long end) {
        Map.Entry<Long, Long> before = endsByStart.floorEntry(start);
        long mergedStart = before != null && before.getValue() >= start ? before.getKey() : start;
        long mergedEnd = before == null ? end : Math.max(end, before.getValue());
        for (Map.Entry<Long, Long> after = endsByStart.higherEntry(mergedStart);
                after != null && after.getKey() <= mergedEnd;
                after = endsByStart.higherEntry(mergedStart)) {
            mergedEnd = Math.max(mergedEnd, after.getValue());
            endsByStart.remove(after.getKey());
        }
        endsByStart.put(mergedStart, mergedEnd);
    }

    boolean containsRange(long start, long end) {
        Map.Entry<Long, Long> range = endsByStart.floorEntry(start);
        return range != null && range.getValue() >= end;
    }

    boolean contains(long number) {
        return containsRange(number, number + 1);
    }

    /** Returns the end of the last range, or 0 if the set is empty. */
    long getEnd() {
        return endsByStart.isEmpty() ? 0 : endsByStart.lastEntry().getValue();
    }

    void retainLastRanges(int rangeCount) {
        while (endsByStart.size() > rangeCount) {
            endsByStart.pollFirstEntry();
        }
    }
}
