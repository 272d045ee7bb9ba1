package io.sagaledger.archive;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest implements ObjectStoreContract {
    private final ObjectStore store;

    DirectoryObjectStoreTest(@TempDir Path directory) throws IOException {
        store = ObjectStore.open(directory.resolve("archive").toUri().toString());
    }

    @Override
    public ObjectStore getStore() {
        return store;
    }
}
