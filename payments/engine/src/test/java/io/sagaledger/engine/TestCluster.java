package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.RecordBlock;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetRefundTotal;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReconciledGenerations;
import io.sagaledger.replica.machine.Sharding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Three account shards and the control shard, with manual message delivery. Each shard has an owner that answers and a
 * follower that does not, and the two are compared after every log entry.
 */
final class TestCluster {
    static final Sharding SHARDING = new Sharding(3);
    static final long PAYER = findAccountId(0, 1);
    static final long PAYEE = findAccountId(1, 1);
    static final long SAME_SHARD_PAYEE = findAccountId(0, PAYER + 1);
    static final long TIMEOUT_MILLIS = 10_000;

    private static final long TICK_MILLIS = 50;
    private static final int MAX_CLOSURE_ATTEMPT_COUNT = 20;

    private final long[] leadMillisByShard = new long[SHARDING.getGroupCount()];
    private final List<TestReplica> owners;
    private final List<TestReplica> followers;
    private final int entriesPerRestart;
    private long timeMillis = Duration.ofDays(20_000).toMillis();
    private long epoch = 1;
    private int entryCount;
    private boolean attestsPayees;

    /** Creates a cluster whose followers restart from a snapshot before every entry. */
    TestCluster() {
        this(1);
    }

    TestCluster(int entriesPerRestart) {
        this(entriesPerRestart, TestReplica.COLLIDING_HASHER);
    }

    TestCluster(int entriesPerRestart, KeyHasher keyHasher) {
        this(entriesPerRestart, FeatureLevel.LATEST, keyHasher);
    }

    private TestCluster(int entriesPerRestart, int level, KeyHasher keyHasher) {
        owners = createReplicas(true, keyHasher);
        followers = createReplicas(false, keyHasher);
        this.entriesPerRestart = entriesPerRestart;
        if (level > FeatureLevel.LEVEL_1) {
            activateLevel(level);
        }
    }

    static TestCluster createAtLevel1() {
        return createAtLevel(FeatureLevel.LEVEL_1);
    }

    static TestCluster createAtLevel(int level) {
        return new TestCluster(1, level, TestReplica.COLLIDING_HASHER);
    }

    void activateLevel(int level) {
        IntStream.range(0, owners.size())
                .forEach(shard -> applyEntry(shard, replica -> replica.machine.activateFeatureLevel(level)));
    }

    static long findAccountId(int shard, long minimumId) {
        return LongStream.iterate(minimumId, id -> id + 1)
                .filter(id -> SHARDING.getShard(id) == shard)
                .findFirst()
                .orElseThrow();
    }

    static CreateTransfer createRequest(String key, long payee, long amount, boolean hold) {
        return new CreateTransfer(PAYER, key, payee, amount, TIMEOUT_MILLIS, null, hold, true);
    }

    static void assertProblem(Response response, ErrorCode expected) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        Response.Problem.class,
                        problem -> assertThat(problem.code()).isEqualTo(expected));
        assertThat(((Response.Problem) response).field() != null).isEqualTo(expected == ErrorCode.INVALID_REQUEST);
    }

    /** Makes the cluster attach a fresh attestation to each transfer that has none, as a gateway does. */
    void setAttestsPayees(boolean attestsPayees) {
        this.attestsPayees = attestsPayees;
    }

    TestReplica getOwner(int shard) {
        return owners.get(shard);
    }

    long getTimeMillis() {
        return timeMillis;
    }

    long getEpoch() {
        return epoch;
    }

    void advanceTime(long millis) {
        timeMillis += millis;
    }

    /** Puts the log time of {@code shard} ahead of the others'. */
    void addLead(int shard, long millis) {
        leadMillisByShard[shard] += millis;
        applyEntry(shard, _ -> {});
    }

    void changeOwners() {
        startEpoch(epoch + 1);
    }

    void startEpoch(long newEpoch) {
        epoch = newEpoch;
        IntStream.range(0, owners.size()).forEach(shard -> applyEntry(shard, _ -> {}));
    }

    /** Returns an action that makes {@code shard} lose the entries from now on, and starts a generation. */
    Runnable prepareRollback(int shard) {
        List<Runnable> rollbacks = List.of(
                owners.get(shard).prepareRollback(), followers.get(shard).prepareRollback());
        advanceTime(1_000);
        return () -> {
            rollbacks.forEach(Runnable::run);
            advanceTime(60_000);
            epoch = timeMillis;
            changeOwners();
            setKnownGeneration(shard, shard, epoch);
            for (int peer = 0; attestsPayees && peer < SHARDING.shardCount(); peer++) {
                if (peer != shard) {
                    setKnownGeneration(shard, peer, ReconciledGenerations.SUSPENDED);
                }
            }
        };
    }

    void setKnownGeneration(int shard, int peer, long generation) {
        owners.get(shard).generations[peer] = generation;
        followers.get(shard).generations[peer] = generation;
    }

    /** Discards the messages between the shards of {@link #PAYER} and {@link #PAYEE}, and reconciles the two as their owners would. */
    void reconcileShards() {
        reconcileShards(0, 1);
    }

    void reconcileShards(int firstShard, int secondShard) {
        reconcileShards(firstShard, secondShard, 0);
    }

    void reconcileShards(int firstShard, int secondShard, long firstMillis) {
        reconcileShards(firstShard, secondShard, (_, _) -> firstMillis);
    }

    /** Lets each shard select its first window, after one of them lost its entries since {@code divergenceMillis}. */
    void reconcileShardsSince(int firstShard, int secondShard, long divergenceMillis) {
        reconcileShards(
                firstShard, secondShard, (reconciler, peer) -> reconciler.selectStartMillis(peer, divergenceMillis));
    }

    private void reconcileShards(
            int firstShard, int secondShard, ToLongBiFunction<ChannelReconciler, Integer> startSelector) {
        for (int shard : new int[] {firstShard, secondShard}) {
            int peer = firstShard + secondShard - shard;
            TestReplica owner = owners.get(shard);
            owner.outbox.removeIf(message -> message.destination() == peer);
            applyFindings(shard, peer, startSelector.applyAsLong(owner.machine.getChannelReconciler(), peer));
            applyEntry(shard, replica -> replica.machine.getChannelReconciler().applyChannelReset(peer));
            setKnownGeneration(shard, peer, owners.get(peer).generations[peer]);
        }
    }

    /** Applies the findings of {@code peer} on {@code shard}, which is then reconciling until the reset of their channels. */
    void applyFindings(int shard, int peer, long firstMillis) {
        TestReplica owner = owners.get(shard);
        for (long startMillis = firstMillis; startMillis != ChannelReconciler.END_OF_TIME; ) {
            byte[] description = owners.get(peer)
                    .machine
                    .getChannelReconciler()
                    .describeEffects(shard, startMillis)
                    .apply(owners.get(peer).history)
                    .get();
            ChannelReconciler.Comparison comparison = owner.machine
                    .getChannelReconciler()
                    .compareEffects(peer, startMillis, description)
                    .apply(owner.history);
            applyEntry(
                    shard,
                    replica -> replica.machine
                            .getChannelReconciler()
                            .applyFindings(peer, new ByteReader(comparison.findings())));
            startMillis = comparison.endMillis();
        }
    }

    void expireSagas() {
        IntStream.range(0, owners.size())
                .forEach(shard -> applyEntry(shard, replica -> replica.machine.applyTimers(epoch, Integer.MAX_VALUE)));
    }

    void applyEntry(int shard, Consumer<TestReplica> command) {
        TestReplica owner = owners.get(shard);
        TestReplica follower = followers.get(shard);
        if (++entryCount % entriesPerRestart == 0) {
            follower.restartFromSnapshot();
        }
        for (TestReplica replica : List.of(owner, follower)) {
            replica.machine.beginEntry(timeMillis + leadMillisByShard[shard], (int) (epoch % 5), epoch);
            command.accept(replica);
        }
        assertThat(describeState(follower.machine)).isEqualTo(describeState(owner.machine));
    }

    /** Delivers the oldest message of {@code sourceShard}, and returns whether there was one. */
    boolean deliverMessage(int sourceShard) {
        return deliverFirstMessage(sourceShard, _ -> true);
    }

    /** Delivers the oldest message of one channel, and returns whether there was one. */
    boolean deliverMessage(int sourceShard, int destinationShard) {
        return deliverFirstMessage(sourceShard, message -> message.destination() == destinationShard);
    }

    private boolean deliverFirstMessage(int sourceShard, Predicate<TestReplica.SentMessage> filter) {
        TestReplica.SentMessage message = owners.get(sourceShard).outbox.stream()
                .filter(filter)
                .findFirst()
                .orElse(null);
        if (message != null) {
            owners.get(sourceShard).outbox.remove(message);
            owners.get(message.destination())
                    .machine
                    .prefetchCommands(List.of(), List.of(decodeAsLogged(message.bytes())));
            applyEntry(
                    message.destination(),
                    replica -> replica.machine.applyMessage(sourceShard, decodeAsLogged(message.bytes())));
        }
        return message != null;
    }

    /** Delivers the barriers and their replies before all other messages, so that a closure can overtake the requests in transit. */
    private void deliverBarriers() {
        for (int round = 0; round < 2; round++) {
            for (int shard = 0; shard < owners.size(); shard++) {
                while (deliverFirstMessage(shard, TestCluster::isBarrierOrReply)) {}
            }
        }
    }

    private static boolean isBarrierOrReply(TestReplica.SentMessage sent) {
        Message message = MessageCodec.readMessage(new ByteReader(sent.bytes()));
        return message instanceof Message.Barrier || message instanceof Message.BarrierReply;
    }

    /** Passes a message through the columns of a log entry, which omit some of its fields. */
    private static Message decodeAsLogged(byte[] message) {
        var block = new RecordBlock<>(MessageCodec.INSTANCE, RecordBlock.createEnvelopeLayout());
        ByteReader reader = new ByteReader(message);
        block.addRecord(reader.readByte(), reader);
        ByteWriter columns = new ByteWriter();
        block.moveTo(columns);
        block.readFrom(new ByteReader(columns.toByteArray()));
        return block.decodeRecord(block.getEnvelope(0));
    }

    void deliverAllMessages() {
        while (owners.stream().anyMatch(owner -> !owner.outbox.isEmpty())) {
            IntStream.range(0, owners.size()).forEach(this::deliverMessage);
        }
    }

    Response submitRequest(Request request) {
        return submitRequest(Principal.OPERATOR, request);
    }

    /** Returns the response, or the transfer after the first commit if the client must wait. Null means that it is submitted again.
     * A closure is repeated until its barrier is complete. */
    Response submitRequest(Principal principal, Request request) {
        CompletableFuture<Response> response = startRequest(principal, request);
        if (request instanceof UpdateAccount update && update.status() == AccountStatus.CLOSED) {
            for (int attempt = 0;
                    response.isDone() && response.join() == null && attempt < MAX_CLOSURE_ATTEMPT_COUNT;
                    attempt++) {
                advanceTime(attempt == 0 ? 0 : TICK_MILLIS);
                deliverBarriers();
                response = startRequest(principal, request);
            }
        }
        if (response.isDone()) {
            return response.join();
        }
        return request instanceof Request.KeyedWrite write
                ? submitRequest(new FindTransfer(write.account(), write.key(), true))
                : getTransfer(((Request.ForTransfer) request).id());
    }

    /** Returns the response that the client gets, which may need further commits. */
    CompletableFuture<Response> startRequest(Principal principal, Request original) {
        Request request = attestsPayees
                        && original instanceof CreateTransfer transfer
                        && !transfer.attestation().isPresent()
                ? transfer.withAttestation((Response.Attestation) submitRequest(new FindPayee(transfer.payee())))
                : original;
        int shard = request.getShard(SHARDING);
        TestReplica owner = owners.get(shard);
        if (!request.getWorkClass().isWrite()) {
            return owner.resolveResult(owner.machine.executeRead(principal, request));
        }
        // At level 1 the test stands for the released owner, to which each spelling was another key.
        boolean retry = owner.machine.getFeatureLevel() > 1
                && request.getIdempotency() == Idempotency.KEYED
                && isKeyUsed(owner, request);
        return owner.resolveResult(
                retry ? owner.machine.resolveRetry(principal, request) : applyWrite(shard, principal, request));
    }

    /** Submits {@code request}, delivers all messages, and returns the response that the client then has. */
    Response awaitResponse(Principal principal, Request request) {
        CompletableFuture<Response> response = startRequest(principal, request);
        deliverAllMessages();
        assertThat(response).isDone();
        return response.join();
    }

    /** Executes a query at a cut, which is consistent because no shard applies anything meanwhile. */
    Response queryCut(Request.CutQuery query) {
        return queryCut(Principal.OPERATOR, query);
    }

    Response queryCut(Principal principal, Request.CutQuery query) {
        List<MachineResponse> parts = new ArrayList<>();
        List<UnaryOperator<MachineResponse>> supplements = new ArrayList<>();
        List<ByteReader> inTransit = new ArrayList<>();
        for (int shard : query.getShards(SHARDING)) {
            TestReplica owner = owners.get(shard);
            parts.add(owner.resolveResult(owner.machine.captureCut(principal, query))
                    .join());
            if (parts.getLast().needsSupplement()) {
                supplements.add(owner.machine.captureCutSupplement(query));
            }
            for (TestReplica.SentMessage message : owner.outbox) {
                if (query.dependsOnMessages()
                        && PaymentProtocol.INSTANCE.createCutFilter(query).test(new ByteReader(message.bytes()))) {
                    inTransit.add(new ByteReader(message.bytes()));
                }
            }
        }
        MachineResponse summary = PaymentProtocol.INSTANCE.summarizeCut(parts);
        supplements.forEach(supplement -> parts.add(supplement.apply(summary)));
        Response response = PaymentProtocol.INSTANCE.combineCut(query, parts, inTransit);
        return response instanceof Response.WithBranches wrapper ? wrapper.result() : response;
    }

    /** Submits {@code write}, delivers all messages, and returns the resulting state of its transfer. */
    Response.Transfer runSaga(Request write) {
        TransferId id = ((Response.Transfer) submitRequest(write)).id();
        deliverAllMessages();
        return getTransfer(id);
    }

    Response readRefundTotal(Response.Transfer original) {
        return submitRequest(GetRefundTotal.of(original, Long.MAX_VALUE));
    }

    /** Returns the request that a gateway would submit now. */
    CreateRefund createRefund(String key, Response.Transfer original, long amount) {
        return createRefund(key, original, amount, null);
    }

    CreateRefund createRefund(String key, Response.Transfer original, long amount, String reasonCode) {
        return new CreateRefund(
                original.payee(),
                key,
                original.payer(),
                amount,
                original.id(),
                original.capturedAmount(),
                original.steps().getLast().timeMillis(),
                (Response.RefundTotal) readRefundTotal(original),
                reasonCode,
                CreateTransfer.DEFAULT_TIMEOUT_MILLIS);
    }

    /** Submits {@code write} again at each tick, as a replica would, until it has a response. */
    Settings changeSettings(Request.SettingsWrite write) {
        Response response = awaitResponse(Principal.OPERATOR, write);
        while (response == null) {
            advanceTime(TICK_MILLIS);
            response = awaitResponse(Principal.OPERATOR, write);
        }
        return ((Response.SettingsExcerpt) response).excerpt();
    }

    Principal createParticipant(String name, String approvalUrl) {
        changeSettings(new PutParticipant(name, Patch.of(approvalUrl), "secret"));
        return changeSettings(new CreateToken(name, name + "-hash")).tokens().get(name + "-hash");
    }

    void createAccount(long id, String participant, long openingBalance) {
        assertThat(submitRequest(new CreateAccount(id, "EUR", participant, openingBalance, Limits.NONE)))
                .isInstanceOf(Response.Account.class);
    }

    Response.Account getAccount(long id) {
        return (Response.Account) submitRequest(new GetAccount(id, true));
    }

    Response.Transfer getTransfer(TransferId id) {
        return (Response.Transfer) submitRequest(new GetTransfer(id, true));
    }

    /** Returns all entries, oldest first, read in small pages. */
    List<AccountEntry> listEntries(long account) {
        List<AccountEntry> entries = new ArrayList<>();
        long cursor = 0;
        do {
            Response.EntryPage page = (Response.EntryPage) submitRequest(new ListEntries(account, 3, cursor, true));
            entries.addAll(page.entries());
            cursor = page.nextCursor();
        } while (cursor != 0);
        return entries.reversed();
    }

    void assertBalances(long account, long expectedBalance, long expectedHeld) {
        Response.Account actual = getAccount(account);
        assertThat(new long[] {actual.balance(), actual.held()}).containsExactly(expectedBalance, expectedHeld);
    }

    /** Checks that running and deep totals agree and that money is conserved, and returns the total issued. */
    long auditTotals() {
        Response.Audit audit = (Response.Audit) queryCut(new GetAudit(false));
        assertThat(queryCut(new GetAudit(true))).isEqualTo(audit);
        assertThat(audit.currencies().values())
                .allSatisfy(totals ->
                        assertThat(totals.balances() + totals.openHolds()).isEqualTo(totals.issued()));
        return audit.currencies().values().stream()
                .mapToLong(Response.Audit.Totals::issued)
                .sum();
    }

    private ApplyResult applyWrite(int shard, Principal principal, Request write) {
        owners.get(shard).machine.prefetchCommands(List.of(write), List.of());
        List<ApplyResult> answers = new ArrayList<>();
        applyEntry(shard, replica -> answers.add(replica.machine.applyWrite(principal, write, replica.isOwner())));
        return answers.getFirst();
    }

    private static boolean isKeyUsed(TestReplica owner, Request write) {
        KeyUsage usage = owner.machine.checkKey(owner.machine.hashKey(write), write, _ -> true);
        return usage instanceof KeyUsage.Unknown unknown
                ? unknown.isUsed().test(owner.history)
                : usage == KeyUsage.Known.USED;
    }

    private static List<Object> describeState(PaymentMachine machine) {
        return List.of(
                machine.getStateHash(),
                machine.getStatistics(),
                machine.listEndpointCalls(),
                machine.getSettings(),
                machine.getKeyCutoffMillis());
    }

    private static List<TestReplica> createReplicas(boolean owner, KeyHasher keyHasher) {
        return IntStream.range(0, SHARDING.getGroupCount())
                .mapToObj(shard -> new TestReplica(new SagaConfig(shard, SHARDING, 0), owner, keyHasher))
                .toList();
    }
}
