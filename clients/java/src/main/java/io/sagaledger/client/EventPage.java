package io.sagaledger.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of the event stream. {@code cursor} covers {@code transfers}; store it after processing them. */
public record EventPage(List<Transfer> transfers, String cursor) {
    private record Line(
            @Nullable Transfer transfer,
            @Nullable String cursor,
            @Nullable JsonNode error) {}

    /** Reads to the first cursor after {@code targetCount} transfers, or to the last cursor of the stream. */
    static EventPage readPage(JsonParser parser, int targetCount) throws IOException {
        List<Transfer> transfers = new ArrayList<>();
        String cursor = null;
        int coveredCount = 0;
        while ((cursor == null || coveredCount < targetCount) && parser.nextToken() != null) {
            Line line = parser.readValueAs(Line.class);
            if (line.error() != null) {
                throw SagaledgerException.fromProblem(
                        line.error().path("status").asInt(), line.error());
            } else if (line.transfer() != null) {
                transfers.add(line.transfer());
            } else if (line.cursor() != null) {
                cursor = line.cursor();
                coveredCount = transfers.size();
            }
        }
        if (cursor == null) {
            throw new IOException("the event stream ended without a cursor");
        }
        return new EventPage(List.copyOf(transfers.subList(0, coveredCount)), cursor);
    }
}
