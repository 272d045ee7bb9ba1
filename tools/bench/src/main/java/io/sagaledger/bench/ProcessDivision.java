package io.sagaledger.bench;

import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.cluster.GeneratorGroup;
import io.sagaledger.bench.cluster.ProcessCounters;
import io.sagaledger.bench.load.Phase;
import io.sagaledger.bench.scheme.BankPopulation;
import io.sagaledger.bench.workload.Workload;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** Divides the load that {@code options} describe among the generator processes of one host. */
record ProcessDivision(BenchOptions options) {
    /** A child inherits every other option, except those of the local cluster. With another protocol, it would run other banks. */
    private static final List<String> OWN_OPTIONS = List.of(
            "--output",
            "--processes",
            "--generator",
            "--cluster",
            "--start-at",
            "--approval-port",
            "--history",
            "--archive-url",
            "--close-windows-s");

    /** Makes this process the first of {@code --processes} generators. */
    void divideLoad() {
        if (options.processCount == null
                && options.workload == Workload.SCHEME
                && options.getGroup().count() == 1) {
            int bankCount = options.getParticipantCount();
            long descriptorCount = BankPopulation.estimateDescriptorCount(
                    bankCount, options.getMaxRate(Workload.SCHEME), options.protocol == Protocol.ISO20022);
            options.processCount = Math.clamp(
                    Math.ceilDiv(descriptorCount, ProcessCounters.getDescriptorLimit()),
                    1,
                    Math.min(bankCount, GeneratorGroup.MAX_COUNT));
        }
        if (getProcessCount() > 1) {
            options.generator = "1/" + getProcessCount();
            options.startTime = Objects.requireNonNullElseGet(options.startTime, Instant::now);
            options.validateRanges();
        }
    }

    /** Returns the options of each process but the first. */
    List<List<String>> createChildArguments(CommandLine.ParseResult parsed, Path clusterFile) {
        List<String> common = new ArrayList<>(List.of("--cluster=" + clusterFile, "--start-at=" + options.startTime));
        for (OptionSpec option : parsed.matchedOptionsSet()) {
            String name = option.longestName();
            if (!OWN_OPTIONS.contains(name) && !BenchOptions.LOCAL_CLUSTER_OPTIONS.contains(name)) {
                option.originalStringValues().forEach(value -> common.add(name + "=" + value));
            }
        }
        List<List<String>> argumentsByChild = new ArrayList<>();
        for (int index = 1; index < getProcessCount(); index++) {
            List<String> arguments = new ArrayList<>(common);
            arguments.add("--generator=%d/%d".formatted(index + 1, getProcessCount()));
            arguments.add("--approval-port=" + (options.approvalPort == 0 ? 0 : options.approvalPort + index));
            if (options.historyFile != null) {
                arguments.add("--history=%s.%d".formatted(options.historyFile, index + 1));
            }
            argumentsByChild.add(arguments);
        }
        return argumentsByChild;
    }

    /** Returns the phases of all processes whose load is in this one's report. */
    List<Phase> getReportedPhases(Scenario scenario) {
        return getProcessCount() == 1 ? scenario.getPhases() : options.createPhases(Workload.SCHEME, 1);
    }

    private int getProcessCount() {
        return Objects.requireNonNullElse(options.processCount, 1);
    }
}
