package io.sagaledger.server.thread;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Lets one cluster alternate between the variants of journal/fixed-costs.md: interval in ms, growth, wait for the sync, inline workers. */
final class Experiment {
    static volatile double interval = 4;
    static volatile double growth = 1;
    static volatile double syncWait = 0.5;
    static volatile double inline = 0.5;

    private Experiment() {}

    static void poll() {
        String file = System.getenv("SAGALEDGER_EXPERIMENT");
        if (file != null) {
            try {
                String[] fields = Files.readString(Path.of(file)).trim().split(",", -1);
                if (fields.length >= 4) {
                    interval = Double.parseDouble(fields[0]);
                    growth = Double.parseDouble(fields[1]);
                    syncWait = Double.parseDouble(fields[2]);
                    inline = Double.parseDouble(fields[3]);
                }
            } catch (IOException _) {
                // The defaults remain.
            }
        }
    }
}
