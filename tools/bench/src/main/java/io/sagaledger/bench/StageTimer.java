package io.sagaledger.bench;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Announces the stages of a benchmark and records how long each took. */
final class StageTimer {
    private final PrintWriter progress;
    private final Map<String, Double> secondsByStage = new LinkedHashMap<>();
    private String currentStage = "";
    private long stageStartNanos;

    StageTimer(PrintWriter progress) {
        this.progress = progress;
    }

    void startStage(String name, String description) {
        finishStage();
        progress.println(description);
        currentStage = name;
        stageStartNanos = System.nanoTime();
    }

    /** Ends the current stage, and returns the durations of all stages. */
    Map<String, Double> finishStage() {
        if (!currentStage.isEmpty()) {
            secondsByStage.put(
                    currentStage, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - stageStartNanos) / 1000.0);
        }
        currentStage = "";
        return secondsByStage;
    }
}
