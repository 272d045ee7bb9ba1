package io.sagaledger.archive;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.IOUtils;

/** A store on the heap with injectable outages, for simulations. */
public final class MemoryObjectStore implements ObjectStore {
    private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    private final AtomicLong requestCount = new AtomicLong();
    private final AtomicLong failedRequestCount = new AtomicLong();
    private volatile BooleanSupplier outage = () -> false;

    /** Fails each request for which {@code condition} holds. */
    public void setOutage(BooleanSupplier condition) {
        outage = condition;
    }

    public long getRequestCount() {
        return requestCount.get();
    }

    public long getFailedRequestCount() {
        return failedRequestCount.get();
    }

    private void beginRequest() throws IOException {
        requestCount.incrementAndGet();
        if (outage.getAsBoolean()) {
            failedRequestCount.incrementAndGet();
            throw new IOException("injected outage");
        }
    }

    @Override
    public void putObject(String key, long size, Content content) throws IOException {
        beginRequest();
        try (InputStream input = content.openStream()) {
            objects.put(ObjectKeys.checkKey(key), IOUtils.toByteArray(input, size));
        }
    }

    @Override
    public InputStream openRange(String key, long offset, long length) throws IOException {
        beginRequest();
        byte[] object = objects.get(key);
        if (object == null) {
            throw new ObjectNotFoundException(formatUrl(key));
        }
        int start = (int) Math.min(offset, object.length);
        return new ByteArrayInputStream(object, start, (int) Math.min(length, object.length - start));
    }

    @Override
    public List<ObjectSummary> listObjects(String prefix, String afterKey, int limit) throws IOException {
        beginRequest();
        return objects.tailMap(prefix).entrySet().stream()
                .takeWhile(object -> object.getKey().startsWith(prefix))
                .filter(object -> object.getKey().compareTo(afterKey) > 0)
                .limit(limit)
                .map(object -> new ObjectSummary(object.getKey(), object.getValue().length))
                .toList();
    }

    @Override
    public void deleteObject(String key) throws IOException {
        beginRequest();
        objects.remove(key);
    }

    @Override
    public String formatUrl(String key) {
        return "memory:/" + key;
    }

    @Override
    public void close() {}
}
