package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Sharding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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

    private final List<TestReplica> owners = createReplicas(true);
    private final List<TestReplica> followers = createReplicas(false);
    private final int entriesPerRestart;
    private long timeMillis = Duration.ofDays(20_000).toMillis();
    private long epoch = 1;
    private int entryCount;

    /** Creates a cluster whose followers restart from a snapshot before every entry. */
    TestCluster() {
        this(1);
    }

    TestCluster(int entriesPerRestart) {
        this.entriesPerRestart = entriesPerRestart;
    }

    static long findAccountId(int shard, long minimumId) {
        return LongStream.iterate(minimumId, id -> id + 1)
                .filter(id -> SHARDING.getShard(id) == shard)
                .findFirst()
                .orElseThrow();
    }

    static Request.CreateTransfer createRequest(String key, long payee, long amount, boolean hold) {
        return new Request.CreateTransfer(PAYER, key, payee, amount, TIMEOUT_MILLIS, null, hold, true);
    }

    static void assertProblem(Response response, ErrorCode expected) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        Response.Problem.class,
                        problem -> assertThat(problem.code()).isEqualTo(expected));
        assertThat(((Response.Problem) response).field() != null).isEqualTo(expected == ErrorCode.INVALID_REQUEST);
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

    void changeOwners() {
        epoch++;
        IntStream.range(0, owners.size()).forEach(shard -> applyEntry(shard, _ -> {}));
    }

    void expireSagas() {
        IntStream.range(0, owners.size())
                .forEach(shard -> applyEntry(shard, replica -> replica.machine.applyExpiry(epoch, Integer.MAX_VALUE)));
    }

    void applyEntry(int shard, Consumer<TestReplica> command) {
        TestReplica owner = owners.get(shard);
        TestReplica follower = followers.get(shard);
        if (++entryCount % entriesPerRestart == 0) {
            follower.restartFromSnapshot();
        }
        for (TestReplica replica : List.of(owner, follower)) {
            replica.machine.beginEntry(timeMillis, (int) (epoch % 5), epoch);
            command.accept(replica);
        }
        assertThat(describeState(follower.machine)).isEqualTo(describeState(owner.machine));
    }

    /** Delivers the oldest message of {@code sourceShard}, and returns whether there was one. */
    boolean deliverMessage(int sourceShard) {
        TestReplica.SentMessage message = owners.get(sourceShard).outbox.poll();
        if (message != null) {
            owners.get(message.destination())
                    .machine
                    .prefetchCommands(List.of(), List.of(new ByteReader(message.bytes())));
            applyEntry(
                    message.destination(),
                    replica -> replica.machine.applyMessage(sourceShard, new ByteReader(message.bytes())));
        }
        return message != null;
    }

    void deliverAllMessages() {
        while (owners.stream().anyMatch(owner -> !owner.outbox.isEmpty())) {
            IntStream.range(0, owners.size()).forEach(this::deliverMessage);
        }
    }

    Response submitRequest(Request request) {
        return submitRequest(Principal.OPERATOR, request);
    }

    /** Returns the response after the first commit, or null for {@link Answer.Retry}. */
    Response submitRequest(Principal principal, Request request) {
        int shard = switch (request) {
            case Request.ForAccount forAccount -> SHARDING.getShard(forAccount.account());
            case Request.ForTransfer forTransfer -> forTransfer.id().shard();
            case Request.ForShard forShard -> forShard.shard();
            default -> SHARDING.getControlShard();
        };
        TestReplica owner = owners.get(shard);
        return resolveAnswer(
                owner,
                switch (request) {
                    case Request.Read read -> owner.machine.executeRead(principal, read);
                    case Request.KeyedWrite write
                    when isKeyUsed(owner, write) -> owner.machine.resolveRetry(principal, write);
                    default -> applyWrite(shard, principal, (Request.Write) request);
                });
    }

    /** Submits {@code write}, delivers all messages, and returns the resulting state of its transfer. */
    Response.Transfer runSaga(Request.Write write) {
        TransferId id = ((Response.Transfer) submitRequest(write)).id();
        deliverAllMessages();
        return getTransfer(id);
    }

    Settings changeSettings(Request.SettingsWrite write) {
        Settings settings = ((Response.CurrentSettings) submitRequest(write)).settings();
        deliverAllMessages();
        return settings;
    }

    Principal createParticipant(String name, String approvalUrl) {
        changeSettings(new Request.PutParticipant(name, approvalUrl, "secret"));
        return changeSettings(new Request.CreateToken(name, name + "-hash"))
                .tokens()
                .get(name + "-hash");
    }

    void createAccount(long id, String participant, long openingBalance) {
        assertThat(submitRequest(new Request.CreateAccount(id, "EUR", participant, openingBalance, Limits.NONE)))
                .isInstanceOf(Response.Account.class);
    }

    Response.Account getAccount(long id) {
        return (Response.Account) submitRequest(new Request.GetAccount(id, true));
    }

    Response.Transfer getTransfer(TransferId id) {
        return (Response.Transfer) submitRequest(new Request.GetTransfer(id, true));
    }

    /** Returns all entries, oldest first, read in small pages. */
    List<AccountEntry> listEntries(long account) {
        List<AccountEntry> entries = new ArrayList<>();
        long cursor = 0;
        do {
            Response.EntryPage page =
                    (Response.EntryPage) submitRequest(new Request.ListEntries(account, 3, cursor, true));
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
        long issued = 0;
        long accounted = 0;
        for (TestReplica owner : owners) {
            Response.Audit audit = (Response.Audit) resolveAnswer(owner, owner.machine.captureAudit(false));
            assertThat(resolveAnswer(owner, owner.machine.captureAudit(true))).isEqualTo(audit);
            for (Response.Audit.Totals totals : audit.currencies().values()) {
                issued += totals.issued();
                accounted += totals.balances() + totals.openHolds();
            }
            for (TestReplica.SentMessage message : owner.outbox) {
                CreditedAmount credited = owner.machine.decodeCreditedAmount(new ByteReader(message.bytes()));
                accounted -= credited == null ? 0 : credited.amount();
            }
        }
        assertThat(accounted).isEqualTo(issued);
        return issued;
    }

    private Answer applyWrite(int shard, Principal principal, Request.Write write) {
        owners.get(shard).machine.prefetchCommands(List.of(write), List.of());
        List<Answer> answers = new ArrayList<>();
        applyEntry(shard, replica -> answers.add(replica.machine.applyWrite(principal, write, replica.isOwner())));
        return answers.getFirst();
    }

    private static boolean isKeyUsed(TestReplica owner, Request.KeyedWrite write) {
        long keyHash = owner.machine.hashKey(write);
        return owner.machine.isKeyInFlight(keyHash, write)
                || owner.machine.isKeyInHistory(owner.history, keyHash, write);
    }

    private static Response resolveAnswer(TestReplica replica, Answer answer) {
        return switch (answer) {
            case Answer.Ready ready -> ready.response();
            case Answer.Deferred deferred -> deferred.task().apply(replica.history);
            case Answer.Retry _ -> null;
        };
    }

    private static List<Object> describeState(SagaMachine machine) {
        return List.of(
                machine.getStateHash(),
                machine.getStatistics(),
                machine.listApprovalTasks(),
                machine.getSettings(),
                machine.getEnforcedSettingsVersion());
    }

    private static List<TestReplica> createReplicas(boolean owner) {
        return IntStream.range(0, SHARDING.getGroupCount())
                .mapToObj(shard -> new TestReplica(new SagaConfig(shard, SHARDING, 0), owner))
                .toList();
    }
}
