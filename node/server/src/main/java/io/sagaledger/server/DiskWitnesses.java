package io.sagaledger.server;

import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.storage.file.MappedWitness;
import io.sagaledger.storage.file.Witness;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the witness that survives a reboot. A node without one is safe, but needs all five sites after a total power loss. */
final class DiskWitnesses {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWitnesses.class);

    private DiskWitnesses() {}

    static Witness openWitness(NodeConfig config) {
        Path directory = config.diskWitnessDirectory().toAbsolutePath().normalize();
        if (directory.startsWith(config.dataDirectory().normalize())) {
            return reportAbsence(directory, "is inside data_directory");
        }
        try {
            return MappedWitness.open(MappedWitness.getDiskPath(
                    directory, config.cluster().id(), config.self().node()));
        } catch (IOException exception) {
            return reportAbsence(directory, "is not writable: " + exception);
        }
    }

    private static Witness reportAbsence(Path directory, String cause) {
        LOG.warn(
                "disk_witness_directory={} {}. Without a disk witness, this node needs three recovered peers or all five sites after a reboot",
                directory,
                cause);
        return Witness.NONE;
    }
}
