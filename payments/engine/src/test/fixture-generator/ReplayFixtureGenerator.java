package io.sagaledger.engine.replay;

import static io.sagaledger.engine.replay.RandomCommands.ACCOUNT_COUNT;
import static io.sagaledger.engine.replay.RandomCommands.DAY_MILLIS;
import static io.sagaledger.engine.replay.RandomCommands.PARTICIPANTS;
import static io.sagaledger.engine.replay.RecordedCluster.SHARDING;

import java.util.stream.LongStream;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.Response;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.cluster.FinalizeFeatureLevel;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.model.operation.settings.AdoptRetention;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ShardCapacity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Writes level5-replay.zip from seeded runs of three shards and the control shard. It compiles only against release 0.5.0; see
 * docs/internals/compatibility.md for the command and the line format.
 */
final class ReplayFixtureGenerator {
    private static final int STEP_COUNT = 2_400;
    private static final int BURST_HOLD_COUNT = 700;
    private static final HexFormat HEX = HexFormat.of();

    private final Random random;
    private final RecordedCluster cluster;
    private final RandomCommands commands;
    private final SchemeCommands schemeCommands;

    private ReplayFixtureGenerator(long seed) {
        random = new Random(seed);
        cluster = new RecordedCluster(random);
        commands = new RandomCommands(cluster, random);
        schemeCommands = new SchemeCommands(cluster, commands, random);
    }

    /** The arguments are the paths of the archives of levels 1 to 4 and of the output, and the seeds of the two runs. */
    public static void main(String[] arguments) throws IOException {
        Map<String, Integer> coverage = new TreeMap<>();
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(Path.of(arguments[4])))) {
            output.setLevel(Deflater.BEST_COMPRESSION);
            List<String> runNames = List.of("upgraded", "recovered");
            for (String runName : runNames) {
                ReplayFixtureGenerator generator = new ReplayFixtureGenerator(Long.parseLong(arguments[5 + runNames.indexOf(runName)]));
                if (runName.equals("upgraded")) {
                    generator.applyReleasedLogs(Path.of(arguments[0]), "/");
                    generator.applyReleasedLogs(Path.of(arguments[1]), "/upgraded");
                    generator.applyReleasedLogs(Path.of(arguments[2]), "/upgraded");
                    generator.applyReleasedLogs(Path.of(arguments[3]), "/upgraded");
                }
                generator.runWorkload(runName.equals("recovered"));
                generator.writeTranscripts(runName, output);
                generator.cluster.shards.forEach(shard -> shard.coverage.forEach(item -> coverage.merge(item, 1, Integer::sum)));
            }
        }
        FixtureCoverage.checkCoverage(coverage);
    }

    /** The transcripts of this run continue those of {@code archive}. */
    private void applyReleasedLogs(Path archive, String directory) throws IOException {
        try (FileSystem files = FileSystems.newFileSystem(archive)) {
            for (RecordedShard shard : cluster.shards) {
                for (String line : Files.readAllLines(files.getPath(directory, "shard-" + shard.index + ".txt"))) {
                    String[] fields = line.split(" ");
                    if (fields[0].equals("entry")) {
                        cluster.timeMillis = Math.max(cluster.timeMillis, Long.parseLong(fields[3]));
                        shard.applier.applyEntry(new LogEntry(Long.parseLong(fields[2]), Long.parseLong(fields[1]), Long.parseLong(fields[3]),
                                Integer.parseInt(fields[4]), HEX.parseHex(fields[5].replace("-", ""))));
                    }
                }
                shard.term = shard.state.getPosition().term();
                shard.transcript.setLength(0);
                shard.coverage.clear();
                shard.eventCounts.clear();
                cluster.cutNumber = Math.max(cluster.cutNumber, shard.channels.getCutNumber());
            }
        }
        // Keys contain requestCount, and must differ from those of the earlier levels.
        cluster.requestCount = 400_000;
        // Release 0.5.0 can write a checkpoint before the activation.
        cluster.shards.forEach(RecordedShard::writeSnapshot);
    }

    private void runWorkload(boolean withRecoveries) {
        for (RecordedShard shard : cluster.shards) {
            shard.startTerm(shard.term + 1);
            shard.builder.addFeatureLevelActivation(FeatureLevel.LEVEL_5);
            shard.commitEntry(false);
            shard.writeSnapshot();
        }
        cluster.submitWrite(Principal.OPERATOR, new AdoptRetention(48));
        cluster.submitWrite(Principal.OPERATOR, new FinalizeFeatureLevel(FeatureLevel.LEVEL_5));
        for (String name : PARTICIPANTS) {
            commands.putParticipant(name, name.equals("gamma") || name.equals("delta"));
            cluster.submitWrite(Principal.OPERATOR, new CreateToken(name, commands.createTokenHash()));
        }
        cluster.submitWrite(Principal.OPERATOR, new PutFee("EUR", new Settings.FeeSchedule(2, 150)));
        for (int round = 0; round < 3; round++) {
            cluster.shards.forEach(shard -> shard.commitEntry(true));
        }
        for (long account = 1; account <= ACCOUNT_COUNT - 8; account++) {
            commands.createAccount(account);
        }
        cluster.shards.forEach(shard -> shard.commitEntry(true));
        for (long account = 1; account <= ACCOUNT_COUNT; account++) {
            if (cluster.shards.get(SHARDING.getShard(account)).executeRead(new GetAccount(account, true)) instanceof Response.Account stored) {
                cluster.accounts.put(account, stored);
            }
        }
        if (withRecoveries) {
            List.of("lost-branch-1", "lost-branch-2").forEach(this::loseBranchOfCommittedGroup);
        }
        for (int step = 1; step <= STEP_COUNT; step++) {
            // Crosses UTC days for the daily limits, and once the refund window and the life of its counters.
            cluster.timeMillis += step == STEP_COUNT * 3 / 4 ? 93 * DAY_MILLIS : step % 500 == 0 ? DAY_MILLIS : random.nextInt(40);
            // The jump at step 1,000 ends the lead, so that no shard's log time decreases.
            cluster.leadMillis = step >= 800 && step < 1_000 ? 45_000 : 0;
            for (int count = random.nextInt(4); count > 0; count--) {
                commands.submitRandomCommand();
            }
            if (random.nextBoolean()) {
                schemeCommands.submitRandomCommand();
            }
            // One entry exceeds the batch of 128 commands that apply decodes at once.
            for (int count = 0; step == STEP_COUNT / 3 && count < 450; count++) {
                commands.createTransfer(false);
            }
            RecordedShard shard = cluster.shards.get(random.nextInt(cluster.shards.size()));
            if (withRecoveries && (random.nextInt(110) == 0 || step == STEP_COUNT - 4)) {
                shard = cluster.recoverShard(shard, random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(25));
            } else if (random.nextInt(70) == 0) {
                shard.startTerm(shard.term + 1 + random.nextInt(2));
            }
            if (!withRecoveries && step == STEP_COUNT * 7 / 8) {
                runBurstOfHolds();
                failGroupOnFullShard();
            }
            // Late findings let timers and aborts be deferred.
            if (random.nextInt(step / 200 % 2 == 0 ? 1 : 15) == 0) {
                shard.reconcileChannels();
            }
            if (random.nextInt(8) == 0) {
                shard.acknowledgeMessages(cluster.shards.get(random.nextInt(cluster.shards.size())));
            }
            shard.commitEntry(false);
        }
        cluster.shards.forEach(RecordedShard::writeSnapshot);
    }

    /** The second payer's shard loses its branch after the coordinator has committed the group. */
    private void loseBranchOfCommittedGroup(String key) {
        long firstPayer = 800;
        long secondPayer = LongStream.iterate(801, id -> id + 1).filter(id -> SHARDING.getShard(id) != SHARDING.getShard(firstPayer)).findFirst().orElseThrow();
        LongStream.of(firstPayer, secondPayer).forEach(id -> cluster.submitWrite(Principal.OPERATOR, new CreateAccount(id, "EUR", null, 1_000, Limits.NONE)));
        runRounds(8);
        RecordedShard coordinator = cluster.shards.get(SHARDING.getShard(firstPayer));
        RecordedShard branch = cluster.shards.get(SHARDING.getShard(secondPayer));
        int keptEntryCount = branch.log.size();
        List<GroupLeg> legs = List.of(new GroupLeg(0, firstPayer, secondPayer, 1, "EUR", 0), new GroupLeg(1, secondPayer, firstPayer, 1, "EUR", 0));
        cluster.submitWrite(Principal.OPERATOR, new CreateTransferGroup(key, legs, 10_000, null, Metadata.EMPTY));
        int decisionCount = coordinator.eventCounts.getOrDefault("Decision", 0);
        while (coordinator.eventCounts.getOrDefault("Decision", 0) == decisionCount) {
            branch.commitEntry(true);
            coordinator.commitEntry(true);
        }
        cluster.recoverShard(branch, branch.log.size() - keptEntryCount);
        runRounds(12);
    }

    private void runRounds(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (RecordedShard shard : cluster.shards) {
                shard.reconcileChannels();
                shard.commitEntry(true);
            }
        }
    }

    /** Leaves enough free rows and texts for the saga tables to shrink, which changes the order in which slots are reused. */
    private void runBurstOfHolds() {
        long payer = 998;
        RecordedShard shard = cluster.shards.get(SHARDING.getShard(payer));
        cluster.submitWrite(Principal.OPERATOR, new SetCapacity(shard.index, ShardCapacity.UNLIMITED));
        cluster.submitWrite(Principal.OPERATOR, new CreateAccount(payer, "EUR", null, 1_000_000, Limits.NONE));
        for (int count = 0; count < BURST_HOLD_COUNT; count++) {
            cluster.submitWrite(Principal.OPERATOR, new CreateTransfer(payer, "b" + count, 900 + count % 9, 1, 500, "r".repeat(120), true, false));
        }
        shard.commitEntry(true);
        long peakBytes = shard.machine.estimateInFlightBytes();
        for (int round = 0; round < 3; round++) {
            cluster.timeMillis += 10_000;
            shard.builder.addTimers(shard.term, 1);
            cluster.shards.forEach(peer -> peer.commitEntry(true));
        }
        if (shard.machine.estimateInFlightBytes() < peakBytes) {
            shard.coverage.add("shrunk tables");
        }
    }

    private void failGroupOnFullShard() {
        long firstPayer = 998;
        long secondPayer = LongStream.iterate(900, id -> id + 1).filter(id -> SHARDING.getShard(id) != SHARDING.getShard(firstPayer)).findFirst().orElseThrow();
        int fullShard = SHARDING.getShard(secondPayer);
        cluster.submitWrite(Principal.OPERATOR, new CreateAccount(secondPayer, "EUR", null, 100, Limits.NONE));
        cluster.submitWrite(Principal.OPERATOR, new SetCapacity(fullShard, new ShardCapacity(1L << 40, 0, 1L << 40, 0)));
        cluster.shards.forEach(shard -> shard.commitEntry(true));
        List<GroupLeg> legs = List.of(new GroupLeg(0, firstPayer, secondPayer, 1, "EUR", 0), new GroupLeg(1, secondPayer, firstPayer, 1, "EUR", 0));
        cluster.submitWrite(Principal.OPERATOR, new CreateTransferGroup("full-shard", legs, 10_000, null, Metadata.EMPTY));
        for (int round = 0; round < 3; round++) {
            cluster.shards.forEach(shard -> shard.commitEntry(true));
        }
        cluster.submitWrite(Principal.OPERATOR, new SetCapacity(fullShard, ShardCapacity.UNLIMITED));
    }

    private void writeTranscripts(String runName, ZipOutputStream output) throws IOException {
        for (RecordedShard shard : cluster.shards) {
            ZipEntry entry = new ZipEntry(runName + "/shard-" + shard.index + ".txt");
            entry.setTimeLocal(java.time.LocalDateTime.of(2000, 1, 1, 0, 0));
            output.putNextEntry(entry);
            output.write(shard.transcript.toString().getBytes(StandardCharsets.US_ASCII));
        }
    }
}
