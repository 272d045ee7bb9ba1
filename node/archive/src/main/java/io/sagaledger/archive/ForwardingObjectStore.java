package io.sagaledger.archive;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** The base of a store that wraps another one. */
public abstract class ForwardingObjectStore implements ObjectStore {
    protected final ObjectStore store;

    protected ForwardingObjectStore(ObjectStore store) {
        this.store = store;
    }

    @Override
    public InputStream openRange(String key, long offset, long length) throws IOException {
        return store.openRange(key, offset, length);
    }

    @Override
    public List<ObjectSummary> listObjects(String prefix, String afterKey, int limit) throws IOException {
        return store.listObjects(prefix, afterKey, limit);
    }

    @Override
    public void deleteObject(String key) throws IOException {
        store.deleteObject(key);
    }

    @Override
    public boolean canBeUnmounted() {
        return store.canBeUnmounted();
    }

    @Override
    public String formatUrl(String key) {
        return store.formatUrl(key);
    }

    @Override
    public void close() throws IOException {
        store.close();
    }
}
