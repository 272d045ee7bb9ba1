package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.codec.LittleEndian;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.replica.machine.RecordTimeReader;
import io.sagaledger.storage.file.Checksums;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityTest {
    private TestNode node;

    @BeforeEach
    void startNode() throws IOException {
        node = new TestCluster(1, 1).nodes.getFirst();
    }

    @Test
    void refusesDirectoryOfAnotherClusterOrNode() {
        assertThatThrownBy(() -> openAs("other", 0)).hasMessageContaining("belongs to node=s1n1 of cluster=test");
        assertThatThrownBy(() -> openAs(TestCluster.CLUSTER_ID, 1)).hasMessageContaining("not to node=s2n1");
    }

    @Test
    void refusesNewerFormat() {
        setFormatVersion(IdentityFile.FORMAT_VERSION + 1);

        assertThatThrownBy(node::restartProcess).hasMessageContaining("format version=4");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void raisesFormatVersionOfOlderDirectory(int version) throws IOException {
        setFormatVersion(version);

        node.restartProcess();

        assertThat(node.diskState).isEqualTo(DiskState.INTACT);
        assertThat(getFormatVersion()).isEqualTo(3);
    }

    @Test
    void keepsFormatVersionOfForeignDirectory() {
        setFormatVersion(1);

        assertThatThrownBy(() -> openAs("other", 0)).hasMessageContaining("belongs to");

        assertThat(getFormatVersion()).isEqualTo(1);
    }

    @Test
    void refusesToFormatUsedDirectory() {
        assertThatThrownBy(() -> NodeStorage.formatDirectory(TestCluster.CLUSTER_ID, 0, node.disk, node))
                .hasMessageContaining("is not empty");
    }

    @Test
    void rewritesDamagedIdentity() throws IOException {
        node.disk.flipBit(IdentityFile.FILE_NAME, 1);
        node.restartProcess();
        assertThat(node.diskState).isEqualTo(DiskState.INTACT);
    }

    @Test
    void doesNotAdoptForeignWalWithoutIdentity() throws IOException {
        node.disk.deleteIfExists(IdentityFile.FILE_NAME);
        assertThat(openAs(TestCluster.CLUSTER_ID, 1).replayWal((_, _) -> {})).isEqualTo(DiskState.LOST);
    }

    private int getFormatVersion() {
        return LittleEndian.getInt(node.disk.getContent(IdentityFile.FILE_NAME), 0);
    }

    private void setFormatVersion(int version) {
        byte[] content = node.disk.getContent(IdentityFile.FILE_NAME);
        LittleEndian.putInt(content, 0, version);
        Checksums.putTrailer(0, content, 0, content.length);
    }

    private NodeStorage openAs(String clusterId, int nodeId) throws IOException {
        return NodeStorage.open(
                new StorageConfig(clusterId, nodeId, 1, StorageSizes.DEFAULT, _ -> 0, _ -> RecordTimeReader.NO_TIME),
                node.createPorts());
    }
}
