package io.sagaledger.engine.replay;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** The log of one shard with the outputs and snapshots of a release. docs/internals/compatibility.md describes the lines. */
record Transcript(int shard, int shardCount, long keyHashSeed, List<Entry> entries, List<Snapshot> snapshots) {
    static final String EMPTY_FIELD = "-";

    record Entry(long index, long term, long timeMillis, int leaderSite, String payloadHex, Outputs outputs) {}

    /** {@code records} has the transcript lines that must be equal: history records, and from level 3 also messages and the state hash. */
    record Outputs(List<String> records, List<SentMessage> messages) {
        Outputs() {
            this(new ArrayList<>(), new ArrayList<>());
        }
    }

    /** {@code content} is the result of {@link ReplayedShard#decodeMessage}. */
    record SentMessage(int destination, long sequence, long acknowledgedSequence, long cutNumber, Object content) {}

    record Snapshot(Entry lastEntry, long nextOffset, List<byte[]> chunks) {}

    /** Concatenates the files of {@code shard}. Each of {@code parts} is the name of an archive, a colon and a directory in it. */
    static Transcript readFrom(List<String> parts, int shard) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String part : parts) {
            List<String> names = List.of(part.split(":"));
            try (FileSystem archive = FileSystems.newFileSystem(Path.of("src/test/resources", names.getFirst()))) {
                lines.addAll(Files.readAllLines(archive.getPath(names.getLast(), "shard-" + shard + ".txt")));
            }
        }
        List<String> header = List.of(lines.removeFirst().split(" "));
        var transcript = new Transcript(
                shard,
                Integer.parseInt(header.get(2)),
                Long.parseLong(header.get(3)),
                new ArrayList<>(),
                new ArrayList<>());
        lines.forEach(transcript::addLine);
        return transcript;
    }

    private void addLine(String line) {
        List<String> fields = List.of(line.split(" "));
        switch (fields.getFirst()) {
            case "entry" ->
                entries.add(new Entry(
                        Long.parseLong(fields.get(1)),
                        Long.parseLong(fields.get(2)),
                        Long.parseLong(fields.get(3)),
                        Integer.parseInt(fields.get(4)),
                        fields.get(5),
                        new Outputs()));
            case "record", "row", "sent", "hash" ->
                entries.getLast().outputs().records().add(line);
            case "message" -> entries.getLast().outputs().messages().add(parseMessage(fields));
            case "snapshot" ->
                snapshots.add(new Snapshot(
                        entries.getLast(),
                        Long.parseLong(fields.get(1)),
                        fields.stream().skip(2).map(Transcript::parseBytes).toList()));
            default -> throw new IllegalArgumentException("unknown line type=" + fields.getFirst());
        }
    }

    private static SentMessage parseMessage(List<String> fields) {
        return new SentMessage(
                Integer.parseInt(fields.get(1)),
                Long.parseLong(fields.get(2)),
                Long.parseLong(fields.get(3)),
                Long.parseLong(fields.get(4)),
                ReplayedShard.decodeMessage(parseBytes(fields.get(5))));
    }

    static byte[] parseBytes(String field) {
        return field.equals(EMPTY_FIELD) ? new byte[0] : HexFormat.of().parseHex(field);
    }
}
