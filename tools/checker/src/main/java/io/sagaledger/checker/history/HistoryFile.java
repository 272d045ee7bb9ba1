package io.sagaledger.checker.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.BufferedWriter;
import java.io.FileWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** Appends events to an NDJSON file, from any thread. */
public final class HistoryFile implements AutoCloseable {
    private final BufferedWriter writer;

    public HistoryFile(Path path) throws IOException {
        // Unlike a channel, a FileWriter stays open when a writing thread is interrupted.
        writer = new BufferedWriter(new FileWriter(path.toFile(), StandardCharsets.UTF_8));
    }

    public static List<Event> readEvents(Path path) throws IOException {
        try (MappingIterator<Event> events = Json.MAPPER
                .readerFor(Event.class)
                .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                .readValues(path.toFile())) {
            return events.readAll();
        } catch (JsonProcessingException exception) {
            String line = exception.getLocation() == null
                    ? ""
                    : " line " + exception.getLocation().getLineNr();
            throw new IOException("%s%s: %s".formatted(path, line, exception.getOriginalMessage()), exception);
        }
    }

    public synchronized void appendEvent(Event event) {
        try {
            writer.write(Json.MAPPER.writeValueAsString(event));
            writer.write('\n');
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        writer.close();
    }
}
