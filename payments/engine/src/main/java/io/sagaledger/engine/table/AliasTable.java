package io.sagaledger.engine.table;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowField;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.ledger.table.SlotIndex;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.AliasHash;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The aliases of one shard. Each keeps its slot until it is deleted, so a list visits it exactly once. */
public final class AliasTable {
    /** A row of 32 B, and 11 to 15 B of the index. It is part of the feature level, because it decides which writes are refused. */
    public static final int BYTES_PER_ALIAS = 48;

    private static final int INDEX_SEGMENT_COUNT = 16;
    private static final int MAX_INDEX_LOAD_PERCENT = 75;

    /** Bounds the time of one page on the apply thread. */
    private static final int MAX_SCANNED_SLOT_COUNT = 100_000;

    /** A participant sees the hashes of its aliases, so it could select those that collide in an index with a known function. */
    private static final long TAG_SEED = ThreadLocalRandom.current().nextLong();

    /** Bounds the heap that no quota counts to about 100 kB per shard. */
    private static final int MAX_DELETED_COUNT = 1_024;

    private static final int DAY_COUNT = 1 << 11;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final RowField HIGH_BITS = LAYOUT.addField(Long.SIZE);
    private static final RowField LOW_BITS = LAYOUT.addField(Long.SIZE);

    /** 0 in a free row. */
    private static final RowField ACCOUNT = LAYOUT.addField(53);

    /** The UTC day of the last change, modulo {@link #DAY_COUNT}. */
    private static final RowField CHANGE_DAY = LAYOUT.addField(11);

    private static final RowField PARTICIPANT_ID = LAYOUT.addField(Integer.SIZE);
    private static final RowField VERSION = LAYOUT.addField(Integer.SIZE);

    /** One alias. Its {@code version} counts its moves. It starts at 1, or above that of its recently deleted predecessor. */
    public record Entry(AliasHash hash, long account, int participantId, int version, int changeDay) {
        /** Returns whether the alias may have moved between the two times. It errs only towards true. */
        public boolean mayHaveMoved(long firstMillis, long nowMillis) {
            long today = TimeUnit.MILLISECONDS.toDays(nowMillis);
            return version > 1
                    && Math.floorMod(today - changeDay, DAY_COUNT) <= today - TimeUnit.MILLISECONDS.toDays(firstMillis);
        }
    }

    private final MachineContext context;
    private final SlotTable rows = new SlotTable(LAYOUT.getColumnCount());
    private final SlotIndex index = new SlotIndex(INDEX_SEGMENT_COUNT, MAX_INDEX_LOAD_PERCENT);
    private final UsageCounter counts = new UsageCounter();

    /** Oldest first. A new alias continues its predecessor's versions, so that an update which expects one of those fails. */
    private final SequencedMap<AliasHash, Integer> versionsByDeletedAlias = new LinkedHashMap<>();

    private long staleCount;

    public AliasTable(MachineContext context) {
        this.context = context;
    }

    public @Nullable Entry findAlias(AliasHash hash) {
        int slot = findSlot(hash);
        return slot == SlotTable.NO_SLOT ? null : readEntry(rows.peek(slot));
    }

    /** Creates the alias or moves it, and returns it. */
    public Entry putAlias(AliasHash hash, long account, int participantId) {
        int slot = findSlot(hash);
        if (slot == SlotTable.NO_SLOT) {
            slot = rows.allocateSlot();
            index.add(getTag(hash), slot);
            VERSION.set(rows.get(slot), Objects.requireNonNullElse(versionsByDeletedAlias.remove(hash), 0));
        } else {
            counts.add((int) PARTICIPANT_ID.get(rows.peek(slot)), -1);
        }
        Row row = rows.get(slot);
        HIGH_BITS.set(row, hash.highBits());
        LOW_BITS.set(row, hash.lowBits());
        ACCOUNT.set(row, account);
        CHANGE_DAY.set(row, TimeUnit.MILLISECONDS.toDays(context.getTimeMillis()) % DAY_COUNT);
        PARTICIPANT_ID.set(row, participantId);
        VERSION.set(row, Math.min(Integer.MAX_VALUE, VERSION.get(row) + 1));
        counts.add(participantId, 1);
        context.getStateHash().add(hash.highBits() + participantId, account);
        return readEntry(row);
    }

    /** Removes an alias that exists. */
    public void removeAlias(AliasHash hash) {
        int slot = findSlot(hash);
        index.remove(getTag(hash), slot);
        counts.add((int) PARTICIPANT_ID.get(rows.peek(slot)), -1);
        if (context.getRules().hasUpdateConditions()) {
            versionsByDeletedAlias.put(hash, (int) VERSION.get(rows.peek(slot)));
            if (versionsByDeletedAlias.size() > MAX_DELETED_COUNT) {
                versionsByDeletedAlias.pollFirstEntry();
            }
        }
        rows.freeSlot(slot);
        context.getStateHash().add(hash.highBits(), 0);
    }

    /** Visits up to {@code limit} aliases of the participants that {@code filter} accepts. Returns the slot at which to continue, or 0. */
    public int scanAliases(IntPredicate filter, int firstSlot, int limit, Consumer<Entry> action) {
        int remainingCount = limit;
        for (int slot = firstSlot; slot < rows.getSlotLimit(); slot++) {
            Row row = rows.peek(slot);
            boolean matches = ACCOUNT.get(row) != 0 && filter.test((int) PARTICIPANT_ID.get(row));
            if (slot - firstSlot == MAX_SCANNED_SLOT_COUNT || (matches && remainingCount == 0)) {
                return slot;
            }
            if (matches) {
                action.accept(readEntry(row));
                remainingCount--;
            }
        }
        return SlotTable.NO_SLOT;
    }

    /** See {@link RowMap#prefetchRows}. */
    public long prefetchAliases(List<AliasHash> hashes) {
        long sum = 0;
        for (AliasHash hash : hashes) {
            sum += index.prefetchBuckets(getTag(hash));
        }
        var slots = new IntArrayList(hashes.size());
        for (AliasHash hash : hashes) {
            slots.add(index.guessSlot(getTag(hash)));
        }
        return sum + rows.prefetchRows(slots);
    }

    public UsageCounter getCounts() {
        return counts;
    }

    /** Includes the rows of deleted aliases, which new ones reuse. */
    public long getAllocatedBytes() {
        return (long) rows.getAllocatedCount() * BYTES_PER_ALIAS;
    }

    public boolean hasFreeRow() {
        return rows.getAllocatedCount() > counts.getTotal();
    }

    /** Counts a transfer whose attestation of an alias this shard has rejected. */
    public void countStaleAttestation() {
        staleCount++;
    }

    public long getStaleCount() {
        return staleCount;
    }

    private int findSlot(AliasHash hash) {
        int tag = getTag(hash);
        for (int position = index.findPosition(tag);
                position != SlotIndex.NO_POSITION;
                position = index.findNextPosition(tag, position)) {
            int slot = index.getSlot(tag, position);
            Row row = rows.peek(slot);
            if (HIGH_BITS.get(row) == hash.highBits() && LOW_BITS.get(row) == hash.lowBits()) {
                return slot;
            }
        }
        return SlotTable.NO_SLOT;
    }

    private static int getTag(AliasHash hash) {
        return (int) BitMixer.mix64(hash.lowBits() ^ TAG_SEED);
    }

    private static Entry readEntry(Row row) {
        return new Entry(
                new AliasHash(HIGH_BITS.get(row), LOW_BITS.get(row)),
                ACCOUNT.get(row),
                (int) PARTICIPANT_ID.get(row),
                (int) VERSION.get(row),
                (int) CHANGE_DAY.get(row));
    }

    public SnapshotPart takeSnapshot() {
        if (!context.getRules().storesAliases()) {
            return _ -> {};
        }
        return SnapshotPart.concatenateParts(SnapshotPart.encodeItem(this::writeHeader), rows.takeSnapshot());
    }

    private void writeHeader(ByteWriter writer) {
        writer.writeVarLong(staleCount);
        if (context.getRules().hasUpdateConditions()) {
            writer.writeList(versionsByDeletedAlias.entrySet(), (entry, output) -> {
                entry.getKey().writeTo(output);
                output.writeVarLong(entry.getValue());
            });
        }
    }

    public void restore(ChunkReader chunks) {
        if (!context.getRules().storesAliases()) {
            return;
        }
        ByteReader header = chunks.beginItem();
        staleCount = header.readVarLong();
        for (int count = context.getRules().hasUpdateConditions() ? header.readCount() : 0; count > 0; count--) {
            versionsByDeletedAlias.put(AliasHash.readFrom(header), header.readVarInt());
        }
        rows.restore(chunks);
        for (int slot = 1; slot < rows.getSlotLimit(); slot++) {
            Entry alias = readEntry(rows.peek(slot));
            if (alias.account() != 0) {
                index.add(getTag(alias.hash()), slot);
                counts.add(alias.participantId(), 1);
            }
        }
    }
}
