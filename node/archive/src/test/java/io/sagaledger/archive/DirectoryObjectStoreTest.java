package io.sagaledger.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest implements ObjectStoreContract {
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
    void omitsADeniedDirectoryOnlyFromTheListingOfTheWholeStore(@TempDir Path volume) throws IOException {
        try (ObjectStore objects = ObjectStore.open(volume.toUri().toString())) {
            objects.putObject("own/object", new byte[0]);
            Path denied =
                    Files.createDirectory(volume.resolve("foreign"), PosixFilePermissions.asFileAttribute(Set.of()));
            assumeFalse(Files.isReadable(denied), "root can list every directory");

            assertThat(objects.listObjects("")).containsExactly(new ObjectStore.ObjectSummary("own/object", 0));
            assertThatThrownBy(() -> objects.listObjects("foreign")).isInstanceOf(AccessDeniedException.class);
        }
    }
}
