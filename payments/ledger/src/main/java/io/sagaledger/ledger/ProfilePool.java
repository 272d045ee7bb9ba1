package io.sagaledger.ledger;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.procedures.IntIntProcedure;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Interns account profiles with reference counts, so that a row stores one index instead of their fields. */
final class ProfilePool {
    /** An unreferenced element keeps its last profile until its index is reused. */
    private final List<AccountProfile> profiles = new ArrayList<>();

    private final IntArrayList referenceCounts = new IntArrayList();
    private final IntArrayList freeIndexes = new IntArrayList();
    private final Map<AccountProfile, Integer> indexes = new HashMap<>();

    /** By participant id. */
    private final IntIntHashMap accountCounts = new IntIntHashMap();

    private final IntIntHashMap profileCounts = new IntIntHashMap();

    /** Includes the unreferenced elements, which keep their memory. */
    int getProfileCount() {
        return profiles.size();
    }

    long getProfileCount(int participantId) {
        return profileCounts.get(participantId);
    }

    long getAccountCount(int participantId) {
        return accountCounts.get(participantId);
    }

    void forEachAccountCount(IntIntProcedure action) {
        accountCounts.forEach(action);
    }

    AccountProfile get(int index) {
        return profiles.get(index);
    }

    int acquireIndex(AccountProfile profile) {
        int index = indexes.computeIfAbsent(profile, this::allocateIndex);
        addReferences(index, 1);
        return index;
    }

    void releaseIndex(int index) {
        addReferences(index, -1);
        if (referenceCounts.get(index) == 0) {
            indexes.remove(profiles.get(index));
            freeIndexes.add(index);
        }
    }

    List<AccountProfile> copyProfiles() {
        return new ArrayList<>(profiles);
    }

    SnapshotPart takeSnapshot() {
        List<AccountProfile> capturedProfiles = copyProfiles();
        int[] capturedCounts = referenceCounts.toArray();
        return chunks -> {
            chunks.beginItem().writeVarLong(capturedCounts.length);
            for (int index = 0; index < capturedCounts.length; index++) {
                ByteWriter writer = chunks.beginItem();
                capturedProfiles.get(index).writeTo(writer);
                writer.writeVarLong(capturedCounts[index]);
            }
        };
    }

    void restore(ChunkReader chunks, List<CurrencyTotals> currencies, Ledger.ProfileFormat format) {
        int profileCount = chunks.beginItem().readVarInt();
        for (int index = 0; index < profileCount; index++) {
            ByteReader reader = chunks.beginItem();
            profiles.add(AccountProfile.readFrom(reader, currencies, format));
            referenceCounts.add(0);
            addReferences(index, reader.readVarInt());
            if (referenceCounts.get(index) == 0) {
                freeIndexes.add(index);
            } else {
                indexes.put(profiles.get(index), index);
            }
        }
    }

    private void addReferences(int index, int delta) {
        int previousCount = referenceCounts.get(index);
        int participantId = profiles.get(index).participantId();
        referenceCounts.set(index, previousCount + delta);
        accountCounts.addTo(participantId, delta);
        profileCounts.addTo(participantId, Integer.signum(previousCount + delta) - Integer.signum(previousCount));
    }

    private int allocateIndex(AccountProfile profile) {
        if (freeIndexes.isEmpty()) {
            profiles.add(profile);
            referenceCounts.add(0);
            return profiles.size() - 1;
        }
        int index = freeIndexes.removeLast();
        profiles.set(index, profile);
        return index;
    }
}
