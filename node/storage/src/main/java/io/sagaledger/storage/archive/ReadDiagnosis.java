package io.sagaledger.storage.archive;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.archive.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Distinguishes a fault of one object, such as a bad sector, from one of the store, the network or the node's keys. Methods block. */
record ReadDiagnosis(ObjectStore store, String clusterId) {
    /** Random failures of the store imitate this many alternations with a probability of at most 2^-12. */
    private static final int ATTEMPT_COUNT = 6;

    private static final int MAX_LISTED_SIBLING_COUNT = 100;
    private static final int MAX_CONTROL_OBJECT_COUNT = 3;
    private static final long MAX_REQUIRED_CONTROL_BYTES = 64 << 10;

    /** The largest range that a node reads from a history object. */
    private static final long MAX_UPLOADED_CONTROL_BYTES = 8 << 20;

    /** An empty marker tests the network path as well as an object of at most this size. */
    private static final long PACKET_BYTES = 1200;

    /** Returns whether the range fails in every attempt, while most markers and as many bytes of a control object are readable. */
    boolean isObjectUnreadable(String key, long offset, long length) {
        try {
            List<ObjectSummary> matches = store.listObjects(key, "", 1);
            if (matches.isEmpty()) {
                return false;
            }
            List<ObjectSummary> markers = store.listObjects(NodeArchive.formatMarkerPrefix(clusterId));
            List<ObjectSummary> readableMarkers = markers.stream()
                    .filter(marker -> isReadable(marker.key(), 0, 1))
                    .toList();
            if (2 * readableMarkers.size() <= markers.size()) {
                return false;
            }
            long controlLength = Math.max(1, Math.min(length, matches.getFirst().size()));
            List<ObjectSummary> siblings = listSiblingsBySize(key);
            String controlKey =
                    findControlKey(siblings, readableMarkers, controlLength).orElse(null);
            if (controlKey == null) {
                // A readable sibling excludes that this node is denied the whole prefix.
                if (findReadableKey(siblings.stream(), 1).isEmpty() || isReadable(key, offset, length)) {
                    return false;
                }
                controlKey = prepareControlObject(controlLength);
            }
            return failsBesideControl(key, offset, length, controlKey, controlLength);
        } catch (IOException _) {
            return false;
        }
    }

    private boolean failsBesideControl(String key, long offset, long length, String controlKey, long controlLength) {
        for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
            if (isReadable(key, offset, length) || !isReadable(controlKey, 0, controlLength)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the smallest first. */
    private List<ObjectSummary> listSiblingsBySize(String key) throws IOException {
        return store.listObjects(key.substring(0, key.lastIndexOf('/') + 1), "", MAX_LISTED_SIBLING_COUNT).stream()
                .filter(object -> !object.key().equals(key))
                .sorted(Comparator.comparingLong(ObjectSummary::size))
                .toList();
    }

    /** Prefers the largest siblings, because a network path can fail only large downloads. */
    private Optional<String> findControlKey(
            List<ObjectSummary> siblings, List<ObjectSummary> readableMarkers, long controlLength) {
        boolean fitsPacket = controlLength <= PACKET_BYTES;
        long minBytes = fitsPacket ? 0 : Math.min(controlLength / 2, MAX_REQUIRED_CONTROL_BYTES);
        List<ObjectSummary> candidates = siblings.isEmpty() && fitsPacket ? readableMarkers : siblings.reversed();
        return findReadableKey(candidates.stream().filter(object -> object.size() >= minBytes), controlLength);
    }

    private Optional<String> findReadableKey(Stream<ObjectSummary> objects, long length) {
        return objects.limit(MAX_CONTROL_OBJECT_COUNT)
                .map(ObjectSummary::key)
                .filter(key -> isReadable(key, 0, length))
                .findFirst();
    }

    /** Returns the key of an object of zeros, which it uploads unless it is readable. The object stays, because the scrub repeats a failed read every 2 s. */
    private String prepareControlObject(long controlLength) throws IOException {
        long size = Math.min(Long.highestOneBit(2 * controlLength - 1), MAX_UPLOADED_CONTROL_BYTES);
        String key = clusterId + "/controls/" + size;
        if (!isReadable(key, 0, 1)) {
            store.putObject(key, new byte[(int) size]);
        }
        return key;
    }

    private boolean isReadable(String key, long offset, long length) {
        try (InputStream input = store.openRange(key, offset, length)) {
            input.transferTo(OutputStream.nullOutputStream());
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
