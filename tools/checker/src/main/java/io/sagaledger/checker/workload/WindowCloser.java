package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.WindowStatement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Closes settlement windows while the clients run, and at the end records each bank's totals and exports of every window. */
final class WindowCloser {
    private static final List<Caller> BANKS = List.of(Caller.PLAIN_BANK, Caller.APPROVING_BANK);
    private static final int MAX_PAUSE_MILLIS = 8_000;
    private static final int READER_COUNT = 4;

    private record ClosedWindow(
            int window,
            long openMicros,
            long closedMicros,
            Map<Caller, List<WindowStatement.Position>> positionsByBank) {}

    private final Provisioner provisioner;
    private final HistoryFile history;
    private final Random random;
    private final List<ClosedWindow> closedWindows = new ArrayList<>();
    private int nextWindow;

    /** Precedes the creation of the accounts, so that the recorded windows have all of their entries. */
    WindowCloser(Provisioner provisioner, HistoryFile history, Random random) throws IOException, InterruptedException {
        this.provisioner = provisioner;
        this.history = history;
        this.random = random;
        nextWindow = readOpenWindow();
    }

    void closeWindowsUntil(BooleanSupplier isStopped) throws InterruptedException {
        while (!isStopped.getAsBoolean()) {
            Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
            try {
                closeOpenWindow();
            } catch (IOException _) {
                // An outage has outlasted the attempts. The next round continues with the same window.
            }
        }
    }

    private int readOpenWindow() throws IOException, InterruptedException {
        return provisioner
                .sendRequest("GET", "/v1/windows?limit=1", Map.of())
                .at("/windows/0/id")
                .asInt();
    }

    /** Includes the windows that another client has closed. */
    private void closeOpenWindow() throws IOException, InterruptedException {
        long startMicros = Micros.readClock();
        for (int openWindow = readOpenWindow(); nextWindow <= openWindow; nextWindow++) {
            provisioner.sendRequest("POST", "/v1/windows/%d/close".formatted(nextWindow), Map.of());
            long closedMicros = Micros.readClock();
            Map<Caller, List<WindowStatement.Position>> positionsByBank = new HashMap<>();
            for (Caller bank : BANKS) {
                positionsByBank.put(bank, parsePositions(readWindow(bank, nextWindow)));
            }
            closedWindows.add(new ClosedWindow(
                    nextWindow, nextWindow == openWindow ? startMicros : 0, closedMicros, positionsByBank));
        }
    }

    /** Runs once every saga has ended. */
    void recordStatements() throws IOException, InterruptedException {
        closeOpenWindow();
        try (TaskGroup tasks = new TaskGroup(history)) {
            for (Caller bank : BANKS) {
                IntStream.range(0, READER_COUNT)
                        .forEach(firstIndex -> tasks.startTask(() -> {
                            for (int index = firstIndex; index < closedWindows.size(); index += READER_COUNT) {
                                history.appendEvent(readStatement(bank, closedWindows.get(index)));
                            }
                        }));
            }
        }
    }

    private WindowStatement readStatement(Caller bank, ClosedWindow closed) throws IOException, InterruptedException {
        JsonNode window = readWindow(bank, closed.window());
        return new WindowStatement(
                closed.window(),
                bank,
                provisioner.getParticipantName(bank),
                closed.openMicros(),
                closed.closedMicros(),
                window.required("recovered").asBoolean(),
                closed.positionsByBank().getOrDefault(bank, List.of()),
                parsePositions(window),
                exportRows(bank, "transfers", closed.window()).stream()
                        .map(row ->
                                Json.MAPPER.convertValue(row.get("transfer"), WindowStatement.ExportedTransfer.class))
                        .toList(),
                exportRows(bank, "entries", closed.window()).stream()
                        .map(row -> Json.MAPPER.convertValue(
                                ((ObjectNode) row.get("entry")).set("account", row.get("account")),
                                WindowStatement.ExportedEntry.class))
                        .toList());
    }

    private JsonNode readWindow(Caller bank, int window) throws IOException, InterruptedException {
        return provisioner.sendRequest(bank, "GET", "/v1/windows/" + window, Map.of());
    }

    private static List<WindowStatement.Position> parsePositions(JsonNode window) {
        return List.of(Json.MAPPER.convertValue(window.required("positions"), WindowStatement.Position[].class));
    }

    private List<JsonNode> exportRows(Caller bank, String content, int window)
            throws IOException, InterruptedException {
        List<JsonNode> rows = new ArrayList<>();
        for (int shard = 0, shardCount = 1; shard < shardCount; shard++) {
            String path = "/v1/export/%s?shard=%d&window=%d&cursor=".formatted(content, shard, window);
            for (String cursor = ""; cursor != null; ) {
                JsonNode page = provisioner.sendRequest(bank, "GET", path + cursor, Map.of());
                page.required(content).forEach(rows::add);
                shardCount = page.required("shard_count").asInt();
                cursor = page.required("next_cursor").textValue();
            }
        }
        return rows;
    }
}
