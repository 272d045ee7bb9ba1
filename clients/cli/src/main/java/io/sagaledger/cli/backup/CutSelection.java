package io.sagaledger.cli.backup;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.server.backup.continuous.ArchivedCut;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a cut in an archive. */
final class CutSelection {
    @Option(
            names = "--time",
            paramLabel = "T",
            description =
                    "Select the archive's last cut before this RFC 3339 time, such as 2027-01-08T14:30:00Z. Default: the newest cut.")
    private @Nullable OffsetDateTime time;

    @Option(
            names = "--source-cluster",
            paramLabel = "ID",
            description = "The cluster_id of the backup, if the archive has several.")
    private @Nullable String clusterId;

    ArchivedCut findCut(ObjectStore archive) throws IOException {
        return ArchivedCut.findCut(archive, clusterId, time == null ? null : time.toInstant());
    }

    List<String> formatArguments() {
        return Stream.concat(
                        Stream.ofNullable(time).map(value -> "--time=" + value),
                        Stream.ofNullable(clusterId).map(id -> "--source-cluster=" + id))
                .toList();
    }
}
