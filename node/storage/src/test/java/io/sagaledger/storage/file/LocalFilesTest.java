package io.sagaledger.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class LocalFilesTest {
    private static final Path MAPPINGS_FILE = Path.of("/proc/self/smaps");

    @TempDir
    Path directory;

    @Test
    void refusesSecondLockUntilFirstIsReleased() throws IOException {
        Closeable lock = new LocalFileSystem(directory).lockRoot();
        assertThatThrownBy(() -> new LocalFileSystem(directory).lockRoot()).hasMessageContaining("is locked");
        lock.close();
        new LocalFileSystem(directory).lockRoot().close();
    }

    @Test
    void restrictsNewFilesAndDirectoriesToOwner() throws IOException {
        StorageFileSystem fileSystem = new LocalFileSystem(directory);
        fileSystem.createDirectory("wal");
        fileSystem.createFile("wal/segment").close();

        assertThat(Files.getPosixFilePermissions(directory.resolve("wal")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThat(Files.getPosixFilePermissions(directory.resolve("wal/segment")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void readsOpenFileAfterItIsReplaced() throws IOException {
        StorageFileSystem fileSystem = new LocalFileSystem(directory);
        try (StorageFile file = fileSystem.createFile("old")) {
            file.write(2, new byte[] {7}, 0, 1);
            fileSystem.createFile("new").close();
            fileSystem.renameFile("new", "old");
            byte[] content = new byte[4];
            assertThat(file.read(0, content, 0, 4)).isEqualTo(3);
            assertThat(content).containsExactly(0, 0, 7, 0);
        }
        assertThat(fileSystem.listDirectory("")).containsExactly("old");
    }

    @Test
    void returnsLastMarkOrNoneWhicheverWitnessBitIsDamaged() throws IOException {
        Witness witness = MappedWitness.open(directory, "test", 0);
        assertThat(witness.readMark()).isNull();
        Witness.Mark lastMark = new Witness.Mark(5, 11);
        witness.writeMark(new Witness.Mark(5, 10));
        witness.writeMark(lastMark);
        assertThat(MappedWitness.open(directory, "test", 0).readMark()).isEqualTo(lastMark);

        Path path = MappedWitness.getPath(directory, "test", 0);
        byte[] original = Files.readAllBytes(path);
        for (int bit = 0; bit < original.length * Byte.SIZE; bit++) {
            byte[] damaged = original.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            Files.write(path, damaged);
            assertThat(witness.readMark()).isIn(lastMark, null);
        }
    }

    @Test
    void leavesNoDirtyPageAfterWritingWitnessMarkToDisk(
            @TempDir(factory = BuildDirectoryFactory.class) Path diskDirectory) throws IOException {
        boolean observable = canObserveSync(diskDirectory);
        String message = "needs Linux, and directory=%s on a disk".formatted(diskDirectory);
        assumeTrue(observable || System.getenv("CI") != null, message);
        assertThat(observable).as(message).isTrue();
        Witness witness = MappedWitness.open(diskDirectory, "test", 0);
        Witness.Mark mark = new Witness.Mark(5, 10);

        witness.writeMark(mark);

        assertThat(hasDirtyPage(MappedWitness.getPath(diskDirectory, "test", 0)))
                .isFalse();
        assertThat(witness.readMark()).isEqualTo(mark);
    }

    /** The default temporary directory is often on tmpfs. */
    static final class BuildDirectoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("target").toAbsolutePath(), "junit");
        }
    }

    /** Returns false on tmpfs, whose pages stay dirty after a sync. */
    private static boolean canObserveSync(Path directory) throws IOException {
        Path file = Files.write(directory.resolve("control"), new byte[1]);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
                Arena arena = Arena.ofConfined()) {
            channel.map(FileChannel.MapMode.READ_WRITE, 0, 1, arena)
                    .fill((byte) 1)
                    .force();
            return Files.exists(MAPPINGS_FILE) && !hasDirtyPage(file);
        }
    }

    /** Reads the fields {@code Shared_Dirty} and {@code Private_Dirty} of this process's mapping of {@code file}. */
    private static boolean hasDirtyPage(Path file) throws IOException {
        String name = file.toRealPath().toString();
        List<String> fields = Files.readAllLines(MAPPINGS_FILE).stream()
                .dropWhile(line -> !line.endsWith(name))
                .filter(line -> line.startsWith("Shared_Dirty:") || line.startsWith("Private_Dirty:"))
                .limit(2)
                .toList();
        return fields.isEmpty() || !fields.stream().allMatch(field -> field.endsWith(" 0 kB"));
    }
}
