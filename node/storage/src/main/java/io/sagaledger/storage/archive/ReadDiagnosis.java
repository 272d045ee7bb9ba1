package io.sagaledger.storage.archive;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.archive.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.List;

/** Distinguishes a fault of one object, such as a bad sector, from one of the store, the network or the node's keys. Methods block. */
record ReadDiagnosis(ObjectStore store, String markerPrefix) {
    /** Random failures of the store imitate this many alternations with a probability of at most 2^-12. */
    private static final int ATTEMPT_COUNT = 6;

    private static final int MAX_LISTED_SIBLING_COUNT = 100;
    private static final int MAX_CONTROL_OBJECT_COUNT = 3;
    private static final long MAX_REQUIRED_CONTROL_BYTES = 64 << 10;

    /** An empty marker tests the network path as well as an object of at most this size. */
    private static final long PACKET_BYTES = 1200;

    /** Returns whether the range fails in every attempt, while most markers and as many bytes of a large sibling are readable. */
    boolean isObjectUnreadable(String key, long offset, long length) {
        try {
            List<ObjectSummary> matches = store.listObjects(key, "", 1);
            if (matches.isEmpty()) {
                return false;
            }
            List<ObjectSummary> markers = store.listObjects(markerPrefix);
            List<ObjectSummary> readableMarkers = markers.stream()
                    .filter(marker -> isReadable(marker.key(), 0, 1))
                    .toList();
            if (2 * readableMarkers.size() <= markers.size()) {
                return false;
            }
            long controlLength = Math.max(1, Math.min(length, matches.getFirst().size()));
            boolean fitsPacket = controlLength <= PACKET_BYTES;
            List<ObjectSummary> siblings =
                    listLargestSiblings(key, fitsPacket ? 0 : Math.min(controlLength / 2, MAX_REQUIRED_CONTROL_BYTES));
            return (siblings.isEmpty() && fitsPacket ? readableMarkers : siblings)
                    .stream()
                            .filter(control -> isReadable(control.key(), 0, controlLength))
                            .findFirst()
                            .map(control -> failsBesideControl(key, offset, length, control.key(), controlLength))
                            .orElse(false);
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

    /** A network path can fail only large downloads. */
    private List<ObjectSummary> listLargestSiblings(String key, long minBytes) throws IOException {
        return store.listObjects(key.substring(0, key.lastIndexOf('/') + 1), "", MAX_LISTED_SIBLING_COUNT).stream()
                .filter(object -> !object.key().equals(key) && object.size() >= minBytes)
                .sorted(Comparator.comparingLong(ObjectSummary::size).reversed())
                .limit(MAX_CONTROL_OBJECT_COUNT)
                .toList();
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
