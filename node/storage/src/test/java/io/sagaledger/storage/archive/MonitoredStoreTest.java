package io.sagaledger.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.ForwardingObjectStore;
import io.sagaledger.archive.KeyRing;
import io.sagaledger.archive.MemoryObjectStore;
import io.sagaledger.archive.ObjectDamagedException;
import io.sagaledger.archive.ObjectNotFoundException;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.replica.ArchiveAccess;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.commons.io.input.BrokenInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoredStoreTest {
    private static final int[] MEMBERS = {0, 1, 2};

    private final MemoryObjectStore objects = new MemoryObjectStore();
    private final List<String> warnings = new ArrayList<>();
    private Path keyFile;
    private MonitoredStore store;
    private long nowNanos;
    private boolean probesHang;
    private Supplier<Throwable> errorFactory = () -> new IOException("Input/output error");

    @BeforeEach
    void writeMarkers(@TempDir Path directory) throws IOException {
        keyFile = Files.writeString(directory.resolve("keys"), KeyRing.generateKeyLine());
        monitorStore(new EncryptedObjectStore(objects, keyFile));
    }

    private void monitorStore(ObjectStore target) throws IOException {
        store = new MonitoredStore(target, "test", 0, this::runProbe, () -> nowNanos, warnings::add);
        for (int member : MEMBERS) {
            store.putObject("test/nodes/" + member, new byte[0]);
        }
        assertThat(getAccessAfterSeconds(30)).isEqualTo(ArchiveAccess.HEALTHY);
        assertThat(warnings).isEmpty();
    }

    @Test
    void detectsAStoreThatNeverAnswers() {
        probesHang = true;

        assertThat(getAccessAfterSeconds(20)).isEqualTo(ArchiveAccess.UNREACHABLE);
    }

    @Test
    void remembersAFailedUploadAlthoughProbesSucceed() {
        objects.setOutage(() -> true);
        assertThatThrownBy(() -> store.putObject("large", new byte[1])).isInstanceOf(IOException.class);
        objects.setOutage(() -> false);

        assertThat(getAccessAfterSeconds(290)).isEqualTo(ArchiveAccess.UNRELIABLE);
        assertThat(getAccessAfterSeconds(10)).isEqualTo(ArchiveAccess.HEALTHY);
    }

    @Test
    void hasNoAccessWithAKeyThatTheOtherNodesLack() throws IOException {
        Files.writeString(keyFile, KeyRing.generateKeyLine());

        assertThat(getAccessAfterSeconds(40)).isEqualTo(ArchiveAccess.NONE);
        assertThat(warnings).singleElement().asString().contains(keyFile.toString());
    }

    @Test
    void writesNothingToAnUnmountedDirectory() throws IOException {
        for (int member : MEMBERS) {
            objects.deleteObject("test/nodes/" + member);
        }

        assertThat(getAccessAfterSeconds(12)).isEqualTo(ArchiveAccess.NONE);
        assertThat(objects.listObjects("")).isEmpty();
    }

    @Test
    void writesItsMarkerOnlyIfThatIsLostOrTheStoreHasFailed() throws IOException {
        List<String> writtenKeys = new ArrayList<>();
        var readOnly = new AtomicBoolean();
        monitorStore(new ForwardingObjectStore(objects) {
            @Override
            public void putObject(String key, long size, Content content) throws IOException {
                if (readOnly.get()) {
                    throw new IOException("403");
                }
                writtenKeys.add(key);
                store.putObject(key, size, content);
            }
        });
        writtenKeys.clear();

        assertThat(getAccessAfterSeconds(3_600)).isEqualTo(ArchiveAccess.HEALTHY);
        assertThat(writtenKeys).isEmpty();

        objects.deleteObject("test/nodes/0");
        assertThat(getAccessAfterSeconds(60)).isEqualTo(ArchiveAccess.HEALTHY);
        assertThat(writtenKeys).containsExactly("test/nodes/0");

        readOnly.set(true);
        assertThatThrownBy(() -> store.putObject("large", new byte[1])).isInstanceOf(IOException.class);
        assertThat(getAccessAfterSeconds(600)).isEqualTo(ArchiveAccess.UNREACHABLE);
    }

    @Test
    void remembersAFailedDownloadButNotAMissingObject() {
        assertThatThrownBy(() -> store.readObject("missing")).isInstanceOf(ObjectNotFoundException.class);
        assertThat(getAccessAfterSeconds(2)).isEqualTo(ArchiveAccess.HEALTHY);

        objects.setOutage(() -> true);
        assertThatThrownBy(() -> store.readObject("large")).isInstanceOf(IOException.class);
        objects.setOutage(() -> false);

        assertThat(getAccessAfterSeconds(2)).isEqualTo(ArchiveAccess.UNRELIABLE);
    }

    @Test
    void remembersADownloadThatFailsAfterItsStart() throws IOException {
        monitorStore(new ForwardingObjectStore(new MemoryObjectStore()) {
            @Override
            public void putObject(String key, long size, Content content) throws IOException {
                store.putObject(key, size, content);
            }

            @Override
            public InputStream openRange(String key, long offset, long length) throws IOException {
                return key.equals("large") ? new BrokenInputStream() : store.openRange(key, offset, length);
            }
        });

        assertThatThrownBy(() -> store.readObject("large")).isInstanceOf(IOException.class);

        assertThat(getAccessAfterSeconds(2)).isEqualTo(ArchiveAccess.UNRELIABLE);
    }

    @Test
    void keepsItsAccessAndReportsDamageIfOnlyOneObjectIsUnreadable() throws IOException {
        failReads("logs/1"::equals);

        assertThatThrownBy(() -> store.readObject("logs/1"))
                .isInstanceOf(ObjectDamagedException.class)
                .hasMessageContaining("logs/1");
        assertThat(getAccessAfterSeconds(1)).isEqualTo(ArchiveAccess.HEALTHY);
    }

    @Test
    void reportsNoDamageIfAllLargeDownloadsFail() throws IOException {
        failReads(key -> key.startsWith("logs/"));

        assertThatThrownBy(() -> store.readObject("logs/1")).isExactlyInstanceOf(IOException.class);
        assertThat(getAccessAfterSeconds(2)).isEqualTo(ArchiveAccess.UNRELIABLE);
    }

    @Test
    void keepsItsAccessAndReportsDamageIfAnUnreadableObjectHasOnlySmallSiblings() throws IOException {
        failReads("logs/1"::equals);
        store.putObject("logs/1", new byte[8000]);

        Throwable error = catchThrowable(() -> store.readObject("logs/1"));
        ArchiveAccess access = getAccessAfterSeconds(2);

        assertThat(error).isInstanceOf(IOException.class);
        assertAll(
                () -> assertThat(error).isInstanceOf(ObjectDamagedException.class),
                () -> assertThat(access).isEqualTo(ArchiveAccess.HEALTHY));
    }

    @Test
    void reportsDamageIfTheOnlyLargeSiblingIsUnreadableToo() throws IOException {
        failReads(key -> key.matches("logs/[12]"));
        store.putObject("logs/1", new byte[8000]);
        store.putObject("logs/2", new byte[8000]);

        assertThatThrownBy(() -> store.readObject("logs/1")).isInstanceOf(ObjectDamagedException.class);
        assertThat(store.readObject("test/controls/8192")).isEqualTo(new byte[8192]);
    }

    @Test
    void replacesAControlObjectOnlyIfItIsUnreadable() throws IOException {
        store.putObject("logs/0", new byte[1]);
        store.putObject("logs/1", new byte[8000]);
        byte[] stored = objects.readObject("logs/1");
        Arrays.fill(stored, 8, 24, (byte) 0);
        objects.putObject("logs/1", stored);
        String controlKey = "test/controls/8192";
        objects.putObject(controlKey, new byte[8192]);

        assertThatThrownBy(() -> store.readObject("logs/1")).isInstanceOf(ObjectDamagedException.class);
        byte[] control = objects.readObject(controlKey);
        assertThatThrownBy(() -> store.readObject("logs/1")).isInstanceOf(ObjectDamagedException.class);

        // Each upload has its own salt.
        assertThat(objects.readObject(controlKey)).isEqualTo(control);
    }

    @Test
    void reportsNoDamageIfOnlyMuchSmallerObjectsAreReadable() throws IOException {
        failReads(key -> !key.matches("logs/0|test/nodes/\\d"));
        store.putObject("logs/1", new byte[8000]);

        assertThatThrownBy(() -> store.readObject("logs/1")).isExactlyInstanceOf(IOException.class);
        assertThat(getAccessAfterSeconds(2)).isEqualTo(ArchiveAccess.UNRELIABLE);
    }

    @Test
    void repeatsNoReadThatHasTimedOut() throws IOException {
        errorFactory = SocketTimeoutException::new;
        var readCount = new AtomicInteger();
        failReads(key -> key.equals("logs/1") && readCount.incrementAndGet() > 0);

        assertThatThrownBy(() -> store.readObject("logs/1")).isInstanceOf(SocketTimeoutException.class);
        assertThat(readCount).hasValue(1);
    }

    @Test
    void reportsNoDamageAfterATransientFailure() throws IOException {
        var readCount = new AtomicInteger();
        failReads(key -> key.equals("logs/1") && readCount.incrementAndGet() <= 3);

        assertThatThrownBy(() -> store.readObject("logs/1")).isExactlyInstanceOf(IOException.class);
    }

    @Test
    void reportsNoDamageIfOnlyThisNodeLacksTheNewKey() throws IOException {
        store.putObject("logs/0", new byte[1000]);
        String oldKey = Files.readString(keyFile);
        Files.writeString(keyFile, KeyRing.generateKeyLine());
        for (String key : List.of("logs/1", "test/nodes/1", "test/nodes/2")) {
            store.putObject(key, new byte[0]);
        }
        Files.writeString(keyFile, oldKey);

        assertThatThrownBy(() -> store.readObject("logs/1")).isExactlyInstanceOf(IOException.class);
    }

    @Test
    void reportsDamageOfAKeyIdAndItsSalt() throws IOException {
        store.putObject("logs/1", new byte[1000]);
        byte[] stored = objects.readObject("logs/1");
        Arrays.fill(stored, 8, 24, (byte) 0);
        objects.putObject("logs/1", stored);

        assertThatThrownBy(() -> store.readObject("logs/1")).isInstanceOf(ObjectDamagedException.class);
    }

    /** Monitors a store with two log objects, whose streams fail for the keys that satisfy {@code isFailing}. */
    private void failReads(Predicate<String> isFailing) throws IOException {
        monitorStore(new ForwardingObjectStore(new MemoryObjectStore()) {
            @Override
            public void putObject(String key, long size, Content content) throws IOException {
                store.putObject(key, size, content);
            }

            @Override
            public InputStream openRange(String key, long offset, long length) throws IOException {
                return isFailing.test(key) ? new BrokenInputStream(errorFactory) : store.openRange(key, offset, length);
            }
        });
        store.putObject("logs/0", new byte[1000]);
        store.putObject("logs/1", new byte[1000]);
    }

    @Test
    void writesNothingToADirectoryThatWasUnmountedAfterTheLastProbe(@TempDir Path directory) throws IOException {
        Path mountPoint = directory.resolve("archive");
        monitorStore(
                new EncryptedObjectStore(ObjectStore.open(mountPoint.toUri().toString()), keyFile));
        Files.move(mountPoint, directory.resolve("volume"));
        Files.createDirectory(mountPoint);

        assertThatThrownBy(() -> store.putObject("backup/log", new byte[1])).hasMessageContaining("unmounted");

        assertThat(mountPoint).isEmptyDirectory();
    }

    private void runProbe(Runnable probe) {
        if (!probesHang) {
            probe.run();
        }
    }

    private ArchiveAccess getAccessAfterSeconds(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            store.getAccess(MEMBERS);
            nowNanos += 1_000_000_000;
        }
        return store.getAccess(MEMBERS);
    }
}
