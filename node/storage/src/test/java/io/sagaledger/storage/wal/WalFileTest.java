package io.sagaledger.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.storage.file.DescriptorCache;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.StorageFileSystem;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalFileTest {
    /** The WAL's thread sums the sizes while a background thread deletes a file. */
    @Test
    void omitsAFileWithoutADescriptorFromTheSizeWhileItIsDeleted(@TempDir Path root) throws Exception {
        var local = new LocalFileSystem(root);
        var directory = new AtomicReference<Directory>();
        List<Long> sizesDuringDeletion = new ArrayList<>();
        var fileSystem = (StorageFileSystem) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {StorageFileSystem.class}, (_, method, arguments) -> {
                    Object result = method.invoke(local, arguments);
                    if (method.getName().equals("deleteIfExists")) {
                        sizesDuringDeletion.add(directory.get().getOpenFileBytes());
                    }
                    return result;
                });
        try (Directory opened = Directory.open(fileSystem, "wal", "owner")) {
            directory.set(opened);
            var descriptors = new DescriptorCache(1);
            WalFile deleted = WalFile.create(opened, "1.wal", descriptors);
            WalFile.create(opened, "2.wal", descriptors).file().write(0, new byte[7], 0, 7);

            deleted.deleteFrom(opened);

            assertThat(sizesDuringDeletion).containsExactly(7L);
            assertThat(opened.listFiles()).containsExactly("2.wal");
        }
    }
}
