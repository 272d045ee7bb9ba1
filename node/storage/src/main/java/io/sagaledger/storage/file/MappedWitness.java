package io.sagaledger.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sagaledger.codec.LittleEndian;
import io.sagaledger.consensus.NodeIds;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A witness in a memory-mapped file. A write fills the inactive one of two slots and then switches a selector byte, so a
 * killed process leaves a complete mark. A damaged active slot reads as no mark, never as the older mark.
 */
public final class MappedWitness implements Witness {
    /** The tmpfs of a Linux host. */
    public static final Path DEFAULT_DIRECTORY = Path.of("/dev/shm");

    private static final int FORMAT_VERSION = 1;
    private static final int SELECTOR_OFFSET = 0;
    private static final int SLOT_BYTES = 24;
    private static final int FILE_BYTES = 3 * SLOT_BYTES;
    private static final int NONCE_OFFSET = 4;
    private static final int POSITION_OFFSET = 12;

    private final MappedByteBuffer mapping;

    private MappedWitness(MappedByteBuffer mapping) {
        this.mapping = mapping;
    }

    /** Returns the witness file of a node. Tools that delete a cluster should delete it too. */
    public static Path getPath(Path directory, String clusterId, int node) {
        return directory.resolve("sagaledger-%s-%s.witness".formatted(clusterId, NodeIds.format(node)));
    }

    /** Returns the disk witness file of a node. */
    public static Path getDiskPath(Path directory, String clusterId, int node) {
        return directory.resolve("sagaledger-%s-%s.disk-witness".formatted(clusterId, NodeIds.format(node)));
    }

    public static MappedWitness open(Path directory, String clusterId, int node) throws IOException {
        return open(getPath(directory, clusterId, node));
    }

    /**
     * Opens or creates a witness file. Every write is synced, because an unsynced mark on a disk could be stale after a
     * power failure. On tmpfs a sync returns at once.
     */
    public static MappedWitness open(Path path) throws IOException {
        Path directory = Objects.requireNonNull(path.toAbsolutePath().getParent());
        LocalFileSystem.createDirectoriesDurably(directory);
        try (FileChannel channel =
                FileChannel.open(path, Set.of(CREATE, READ, WRITE, LinkOption.NOFOLLOW_LINKS), OwnerOnly.FILE)) {
            // Mapping would extend the file without allocating it, and a full file system would then raise SIGBUS.
            for (long size = channel.size(); size < FILE_BYTES; size = channel.size()) {
                channel.write(ByteBuffer.allocate(FILE_BYTES - (int) size), size);
            }
            // Syncing the mapping does not make the file's directory entry durable.
            channel.force(true);
            LocalFileSystem.syncEntries(directory);
            return new MappedWitness(channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES));
        }
    }

    @Override
    public @Nullable Mark readMark() {
        int slotNumber = mapping.get(SELECTOR_OFFSET);
        if (slotNumber != 1 && slotNumber != 2) {
            return null;
        }
        byte[] slot = new byte[SLOT_BYTES];
        mapping.get(slotNumber * SLOT_BYTES, slot);
        if (!Checksums.hasValidTrailer(0, slot, 0, SLOT_BYTES) || LittleEndian.getInt(slot, 0) != FORMAT_VERSION) {
            return null;
        }
        return new Mark(LittleEndian.getLong(slot, NONCE_OFFSET), LittleEndian.getLong(slot, POSITION_OFFSET));
    }

    @Override
    public void writeMark(Mark mark) {
        byte[] slot = new byte[SLOT_BYTES];
        LittleEndian.putInt(slot, 0, FORMAT_VERSION);
        LittleEndian.putLong(slot, NONCE_OFFSET, mark.bootNonce());
        LittleEndian.putLong(slot, POSITION_OFFSET, mark.position());
        Checksums.putTrailer(0, slot, 0, SLOT_BYTES);
        int slotNumber = mapping.get(SELECTOR_OFFSET) == 1 ? 2 : 1;
        mapping.put(slotNumber * SLOT_BYTES, slot);
        VarHandle.storeStoreFence();
        mapping.put(SELECTOR_OFFSET, (byte) slotNumber);
        mapping.force();
    }
}
