package io.sagaledger.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Opens each URL once. Thread-safe. */
public final class ObjectStoreCache implements Closeable {
    private final @Nullable Path keyFile;
    private final Map<String, ObjectStore> storesByUrl = new HashMap<>();

    /** Its stores are encrypted unless {@code keyFile} is null. */
    public ObjectStoreCache(@Nullable Path keyFile) {
        this.keyFile = keyFile;
    }

    public synchronized ObjectStore getStore(String url) throws IOException {
        ObjectStore store = storesByUrl.get(url);
        if (store == null) {
            store = EncryptedObjectStore.open(url, keyFile);
            storesByUrl.put(url, store);
        }
        return store;
    }

    @Override
    public synchronized void close() throws IOException {
        for (ObjectStore store : storesByUrl.values()) {
            store.close();
        }
    }
}
