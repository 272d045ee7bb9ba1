package io.sagaledger.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.KeyRing;
import io.sagaledger.archive.MemoryObjectStore;
import io.sagaledger.replica.ArchiveAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

    @BeforeEach
    void writeMarkers(@TempDir Path directory) throws IOException {
        keyFile = Files.writeString(directory.resolve("keys"), KeyRing.generateKeyLine());
        store = new MonitoredStore(
                new EncryptedObjectStore(objects, keyFile), "test", 0, this::runProbe, () -> nowNanos, warnings::add);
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
