package io.sagaledger.bench;

import io.sagaledger.devcluster.NodeCache;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code train} command. */
@Command(
        name = "train",
        description = "Create the ahead-of-time cache with which nodes start, from a run of a temporary local cluster.")
public final class TrainCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeCache cache = NodeCache.findCurrent();
        if (cache == null) {
            throw new IOException("train must be started by bin/sagaledger, and without SAGALEDGER_AOT_CACHE=off");
        }
        CacheTrainer.trainCache(cache, spec.commandLine().getErr());
        spec.commandLine().getOut().println("Wrote " + cache.file());
        return 0;
    }
}
