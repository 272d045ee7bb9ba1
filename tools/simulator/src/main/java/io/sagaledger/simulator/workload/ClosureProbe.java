package io.sagaledger.simulator.workload;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static java.util.Objects.requireNonNull;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.NodeProcess;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedGateway;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that accounts can be closed, and that no attestation, of any age or generation, then lets money reach them. It needs no history,
 * so it also works after a recovery that lost closures, barriers or the accounts themselves.
 */
public final class ClosureProbe {
    private static final long FIRST_ACCOUNT = 6000;
    private static final int ACCOUNT_COUNT = 6;

    /** These of the accounts are created only by {@link #scheduleChanges}. */
    private static final int LATE_ACCOUNT_COUNT = 2;

    private static final long CHANGE_PERIOD_NANOS = 3 * SECOND;
    private static final int CHANGE_COUNT = 10;
    private static final int LATE_PAYMENT_COUNT = 10;
    private static final long TIMEOUT_MILLIS = 10_000;

    private final SimulatedCluster cluster;
    private final RecordingClient client;
    private final SimulatedGateway gateway;
    private final List<Long> payers;
    private final SplittableRandom random;
    private final List<Long> accounts = LongStream.range(FIRST_ACCOUNT, FIRST_ACCOUNT + ACCOUNT_COUNT)
            .boxed()
            .toList();
    private final List<Long> initialAccounts = accounts.subList(LATE_ACCOUNT_COUNT, ACCOUNT_COUNT);
    private int keyCount;

    public ClosureProbe(
            SimulatedCluster cluster,
            RecordingClient client,
            SimulatedGateway gateway,
            LivenessProbe liveness,
            SplittableRandom random) {
        this.cluster = cluster;
        this.client = client;
        this.gateway = gateway;
        this.payers = liveness.getAccounts();
        this.random = random;
    }

    public void createAccounts() {
        executeAll(initialAccounts, account -> createAccountRequest(account, LivenessProbe.CURRENCY));
        initialAccounts.forEach(this::lookUpPayee);
    }

    /** Creates, closes, reopens and pays accounts during the next seconds, whose entries a forced recovery may lose. */
    public void scheduleChanges() {
        for (long account : accounts.subList(0, LATE_ACCOUNT_COUNT)) {
            scheduleChange(account, createAccountRequest(account, LivenessProbe.CURRENCY), LATE_PAYMENT_COUNT);
        }
        for (int count = 0; count < CHANGE_COUNT; count++) {
            long account = Randoms.chooseElement(random, initialAccounts);
            AccountStatus status = random.nextInt(3) == 0 ? AccountStatus.OPEN : AccountStatus.CLOSED;
            scheduleChange(account, new UpdateAccount(account, status, null), 1);
        }
    }

    /** The payments of a new account go on while its shard is blocked, so that their credits stay in transit until the recovery. */
    private void scheduleChange(long account, Request change, int paymentCount) {
        cluster.getScheduler()
                .scheduleTask(
                        Randoms.generateLogUniform(random, 30 * MILLISECOND, CHANGE_PERIOD_NANOS),
                        () -> client.submitRequest(chooseNode(), Principal.OPERATOR, change, operation -> {
                            if (operation.getResponse() instanceof Response.Account) {
                                initialAccounts.forEach(this::lookUpPayee);
                                lookUpPayee(account);
                                schedulePayments(account, paymentCount);
                            }
                        }));
    }

    private void schedulePayments(long payee, int count) {
        for (int index = 0; index < count; index++) {
            CreateTransfer payment = createPayment(Randoms.chooseElement(random, payers), payee);
            cluster.getScheduler()
                    .scheduleTask(
                            count == 1 ? 0 : random.nextLong(CHANGE_PERIOD_NANOS + SECOND),
                            () -> client.submitRequest(chooseNode(), payment));
        }
    }

    /** Needs a healed cluster in which no earlier change can still apply. */
    public void checkClosures() {
        Map<Long, Response.Account> views = readAccounts(initialAccounts);
        List<Long> open = initialAccounts.stream()
                .filter(account -> requireNonNull(views.get(account)).status() != AccountStatus.CLOSED)
                .toList();
        checkPayments(
                initialAccounts.stream()
                        .filter(account -> !open.contains(account))
                        .toList(),
                Reason.PAYEE_CLOSED);
        checkPayments(open, null);
        executeAll(open, account -> new UpdateAccount(account, AccountStatus.CLOSED, null));
        checkPayments(open, Reason.PAYEE_CLOSED);
        executeAll(initialAccounts, account -> new UpdateAccount(account, AccountStatus.OPEN, null));
        initialAccounts.forEach(this::lookUpPayee);
    }

    /** An id whose account was lost can get another currency, to which no attestation of the lost account applies. */
    public void checkLostAccounts() {
        Set<Long> existing = readAccounts(accounts).keySet();
        List<Long> lost =
                accounts.stream().filter(account -> !existing.contains(account)).toList();
        checkPayments(lost, Reason.PAYEE_NOT_FOUND);
        executeAll(lost, account -> createAccountRequest(account, "USD"));
        checkPayments(lost, Reason.CURRENCY_MISMATCH);
    }

    /** Pays each of {@code payees} from every shard, each time with any of its attestations. */
    private void checkPayments(List<Long> payees, @Nullable Reason expectedReason) {
        Map<Long, Response.Account> before = readAccounts(payees);
        List<CreateTransfer> requests = new ArrayList<>();
        for (long payee : payees) {
            List<Response.Attestation> attestations = gateway.listAttestations(payee);
            for (long payer : payers) {
                CreateTransfer payment = createPayment(payer, payee);
                requests.add(
                        attestations.isEmpty()
                                ? payment
                                : payment.withAttestation(Randoms.chooseElement(random, attestations)));
            }
        }
        for (Response.Transfer transfer : client.executeAll(chooseNode(), requests, Response.Transfer.class)) {
            Invariant.SETTINGS_ENFORCED.checkCondition(
                    transfer.reason() == expectedReason, "%s, expected reason=%s", transfer, expectedReason);
        }
        long paidAmount = expectedReason == null ? payers.size() : 0;
        readAccounts(payees)
                .forEach((account, after) -> Invariant.P5_CONSERVATION.checkCondition(
                        after.balance() == requireNonNull(before.get(account)).balance() + paidAmount,
                        "%s became %s after payments of paidAmount=%s",
                        before.get(account),
                        after,
                        paidAmount));
    }

    /** Omits the accounts that do not exist. */
    private Map<Long, Response.Account> readAccounts(List<Long> ids) {
        List<GetAccount> reads =
                ids.stream().map(id -> new GetAccount(id, true)).toList();
        Map<Long, Response.Account> views = new TreeMap<>();
        for (Response response : client.executeAll(chooseNode(), reads, Response.class)) {
            if (response instanceof Response.Account view) {
                views.put(view.id(), view);
            }
        }
        return views;
    }

    private void lookUpPayee(long account) {
        NodeProcess process = chooseNode().findProcess();
        if (process != null) {
            gateway.lookUpPayee(process, account, _ -> {});
        }
    }

    private void executeAll(List<Long> ids, Function<Long, Request> requestFactory) {
        client.executeAll(chooseNode(), ids.stream().map(requestFactory).toList(), Response.Account.class);
    }

    private CreateTransfer createPayment(long payer, long payee) {
        return new CreateTransfer(payer, "closure-" + ++keyCount, payee, 1, TIMEOUT_MILLIS, null, false, true);
    }

    private static Request createAccountRequest(long account, String currency) {
        return new CreateAccount(account, currency, null, 0, Limits.NONE);
    }

    private SimulatedNode chooseNode() {
        return Randoms.chooseElement(random, cluster.getNodes());
    }
}
