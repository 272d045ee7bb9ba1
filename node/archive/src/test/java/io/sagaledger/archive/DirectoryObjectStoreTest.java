package io.sagaledger.archive;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest implements ObjectStoreContract {
    private static final int LINUX_CAPABILITY_VERSION_3 = 0x20080522;

    private final Path root;
    private final ObjectStore store;

    DirectoryObjectStoreTest(@TempDir Path directory) throws IOException {
        root = directory.resolve("archive");
        store = ObjectStore.open(root.toUri().toString());
    }

    @Override
    public ObjectStore getStore() {
        return store;
    }

    @Test
    void listsOnlyKeysAndFillsItsPage() throws IOException {
        store.putObject("nodes/1", new byte[0]);
        store.putObject("nodes/2", new byte[0]);
        Files.createFile(root.resolve("nodes/0~"));
        Files.createFile(Files.createDirectory(root.resolve("lost+found")).resolve("12"));

        assertThat(store.listObjects("", "", 2))
                .map(ObjectStore.ObjectSummary::key)
                .containsExactly("nodes/1", "nodes/2");
    }

    @Test
    void keepsTheOwnerOfAReplacedObject() throws IOException {
        store.putObject("object", new byte[1]);
        Path file = root.resolve("object");
        assumeTrue(Files.getAttribute(file, "unix:uid").equals(0), "only root can change a file's owner");
        Files.setAttribute(file, "unix:uid", 12_345);
        Files.setAttribute(file, "unix:gid", 12_346);

        store.putObject("object", new byte[2]);

        assertThat(Files.readAttributes(file, "unix:uid,gid,size"))
                .isEqualTo(Map.of("uid", 12_345, "gid", 12_346, "size", 2L));
    }

    @Test
    void givesNewDirectoriesTheOwnerOfTheirParent() throws IOException {
        store.putObject("cluster/nodes/0", new byte[0]);
        Path parent = root.resolve("cluster");
        assumeTrue(Files.getAttribute(parent, "unix:uid").equals(0), "only root can change a file's owner");
        Files.setAttribute(parent, "unix:uid", 12_345);
        Files.setAttribute(parent, "unix:gid", 12_346);

        store.putObject("cluster/pins/0/1", new byte[0]);

        for (String name : List.of("pins", "pins/0")) {
            assertThat(Files.readAttributes(parent.resolve(name), "unix:uid,gid"))
                    .isEqualTo(Map.of("uid", 12_345, "gid", 12_346));
        }
    }

    @Test
    void omitsADeniedDirectoryOnlyFromTheListingOfTheWholeStore(@TempDir Path volume) throws Exception {
        // A thread cannot regain its capabilities, so it must not run another test.
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            executor.submit(() -> {
                        Linker.nativeLinker()
                                .defaultLookup()
                                .find("capset")
                                .ifPresent(DirectoryObjectStoreTest::dropCapabilities);
                        checkDeniedDirectory(volume);
                        return null;
                    })
                    .get();
        }
    }

    /** On Linux, subjects the calling thread and the threads that it starts to file permissions, even as root. */
    @SuppressWarnings("restricted")
    private static void dropCapabilities(MemorySegment capset) {
        MethodHandle handle =
                Linker.nativeLinker().downcallHandle(capset, FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment header = arena.allocateFrom(JAVA_INT, LINUX_CAPABILITY_VERSION_3, 0);
            MemorySegment emptySets = arena.allocate(JAVA_INT, 6);
            assertThatCode(() -> assertThat((int) handle.invokeExact(header, emptySets))
                            .as("result of capset")
                            .isZero())
                    .doesNotThrowAnyException();
        }
    }

    private static void checkDeniedDirectory(Path volume) throws IOException {
        try (ObjectStore objects = ObjectStore.open(volume.toUri().toString())) {
            objects.putObject("own/object", new byte[0]);
            Path denied =
                    Files.createDirectory(volume.resolve("foreign"), PosixFilePermissions.asFileAttribute(Set.of()));
            assumeFalse(!OS.LINUX.isCurrentOs() && Files.isReadable(denied), "root can list every directory");

            assertThat(objects.listObjects("")).containsExactly(new ObjectStore.ObjectSummary("own/object", 0));
            assertThatThrownBy(() -> objects.listObjects("foreign")).isInstanceOf(AccessDeniedException.class);
        }
    }
}
