package io.sagaledger.simulator.workload;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.Limits;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Request;
import io.sagaledger.model.ResolvedAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.DeleteAlias;
import io.sagaledger.model.operation.alias.GetAlias;
import io.sagaledger.model.operation.alias.ResolveAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.history.Operation;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves, deletes and creates a few aliases while payments name them as payer or payee. Some payments have an attestation of any age, because no rule may
 * depend on that age, and some are retries of earlier ones.
 */
public final class AliasWorkload {
    private static final long FIRST_ACCOUNT = 43_000;
    private static final int TARGET_COUNT = 5;
    private static final int ALIAS_COUNT = 2;
    private static final long OPENING_BALANCE = 1_000_000;
    private static final long TIMEOUT_MILLIS = 10_000;
    private static final long PAYMENT_INTERVAL_NANOS = 300 * MILLISECOND;
    private static final long CHANGE_INTERVAL_NANOS = 600 * MILLISECOND;
    private static final int MAX_PROBED_ATTESTATION_COUNT = 8;

    private final class Alias {
        final AliasHash hash = AliasHash.of(AliasType.IBAN, random.nextLong(), random.nextLong());
        final SequencedSet<Response.AliasAttestation> attestations = new LinkedHashSet<>();

        /** That of the last change, or 0. */
        long account;

        /** The latest attempt of the last change. */
        @Nullable
        Operation change;
    }

    private final SimulatedCluster cluster;
    private final RecordingClient recorder;
    private final WorkloadClient client;
    private final SplittableRandom random;
    private final List<Long> otherParties;
    private final List<Long> targets = LongStream.range(FIRST_ACCOUNT, FIRST_ACCOUNT + TARGET_COUNT)
            .boxed()
            .toList();
    private final List<Alias> aliases;
    private final List<CreateTransfer> payments = new ArrayList<>();
    private int keyCount;

    AliasWorkload(SimulatedCluster cluster, RecordingClient recorder, SplittableRandom random) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.random = random;
        client = new WorkloadClient(cluster, recorder, random.split(), _ -> {});
        Sharding sharding = cluster.getTopology().sharding();
        otherParties = IntStream.range(0, sharding.shardCount())
                .mapToObj(shard -> LivenessProbe.findAccountInShard(sharding, shard, FIRST_ACCOUNT + TARGET_COUNT))
                .toList();
        aliases = Stream.generate(Alias::new).limit(ALIAS_COUNT).toList();
    }

    void createAccountsAndStart() {
        recorder.executeAll(
                client.chooseNode(),
                Stream.concat(otherParties.stream(), targets.stream())
                        .map(account ->
                                new CreateAccount(account, LivenessProbe.CURRENCY, null, OPENING_BALANCE, Limits.NONE))
                        .toList(),
                Response.Account.class);
        client.repeatTask(CHANGE_INTERVAL_NANOS, () -> continueChange(Randoms.chooseElement(random, aliases)));
        client.repeatTask(PAYMENT_INTERVAL_NANOS, () -> sendRandomRequest(Randoms.chooseElement(random, aliases)));
    }

    void setRunning(boolean running) {
        client.setRunning(running);
    }

    /** Starts the next change once the last one is acknowledged, and otherwise repeats that. */
    private void continueChange(Alias alias) {
        Operation last = alias.change;
        if (last != null && !last.isDone()) {
            return;
        }
        FencedWrite attempt = last == null || last.hasResult()
                ? createChange(alias, random.nextInt(4) == 0)
                : renewDeadline((FencedWrite) last.getRequest());
        alias.change = recorder.submitRequest(client.chooseNode(), Principal.OPERATOR, attempt, operation -> {
            if (operation.hasResult()) {
                submitRequest(createPayment(alias));
                submitWithOldAttestation(alias, true);
                collectAttestation(alias);
            }
        });
    }

    private FencedWrite createChange(Alias alias, boolean mayDelete) {
        long previousAccount = alias.account;
        alias.account = mayDelete && previousAccount != 0 ? 0 : Randoms.chooseElement(random, targets);
        int operatorId = Principal.OPERATOR.participantId();
        Request.Fenceable write = previousAccount == 0
                ? new CreateAlias(alias.hash, alias.account, operatorId)
                : alias.account == 0
                        ? new DeleteAlias(alias.hash)
                        : new UpdateAlias(alias.hash, alias.account, operatorId);
        return renewDeadline(new FencedWrite(write, 0, createKey()));
    }

    private FencedWrite renewDeadline(FencedWrite change) {
        return new FencedWrite(
                change.write(), cluster.getScheduler().getWallMillis() + FencedWrite.TIMEOUT_MILLIS, change.key());
    }

    private void sendRandomRequest(Alias alias) {
        switch (random.nextInt(6)) {
            case 0 -> submitRequest(new GetAlias(alias.hash, true));
            case 1 -> collectAttestation(alias);
            case 2 -> submitWithOldAttestation(alias, random.nextBoolean());
            case 3 ->
                submitRequest(payments.isEmpty() ? createPayment(alias) : Randoms.chooseElement(random, payments));
            default -> submitRequest(createPayment(alias));
        }
    }

    private void collectAttestation(Alias alias) {
        client.submitRequest(
                client.chooseNode(), Principal.OPERATOR, new ResolveAlias(alias.hash, false, false), read -> {
                    if (read.getResponse() instanceof Response.AliasAttestation attestation
                            && attestation.isPresent()) {
                        alias.attestations.add(attestation);
                    }
                });
    }

    private void submitWithOldAttestation(Alias alias, boolean newest) {
        if (!alias.attestations.isEmpty()) {
            submitRequest(attestAlias(
                    createPayment(alias),
                    newest
                            ? alias.attestations.getLast()
                            : Randoms.chooseElement(random, List.copyOf(alias.attestations))));
        }
    }

    private static CreateTransfer attestAlias(CreateTransfer payment, Response.AliasAttestation attestation) {
        return payment.withResolvedAliases(
                payment.account() == 0
                        ? new ResolvedAliases(attestation, Response.AliasAttestation.NONE)
                        : new ResolvedAliases(Response.AliasAttestation.NONE, attestation));
    }

    private CreateTransfer createPayment(Alias alias) {
        long otherParty = Randoms.chooseElement(random, otherParties);
        if (random.nextInt(3) != 0) {
            return createPayment(alias, otherParty);
        }
        payments.add(new CreateTransfer(0, createKey(), otherParty, 1, TIMEOUT_MILLIS, null, false, true)
                .withOptions(
                        null,
                        TransferAttributes.NONE
                                .withAliases(new PartyAliases(alias.hash, null))
                                .withTransactionIdState(TransactionIdState.PRESENT)));
        return payments.getLast();
    }

    private CreateTransfer createPayment(Alias alias, long payer) {
        payments.add(new CreateTransfer(payer, createKey(), 0, 1, TIMEOUT_MILLIS, null, false, true)
                .withOptions(null, TransferAttributes.NONE.withAliases(new PartyAliases(null, alias.hash))));
        return payments.getLast();
    }

    private void submitRequest(Request request) {
        client.submitRequest(client.chooseNode(), Principal.OPERATOR, request, _ -> {});
    }

    private String createKey() {
        return "alias-" + ++keyCount;
    }

    /**
     * Pays each alias from every shard, also with its recent attestations. It needs no history, so it works after a recovery that lost
     * changes or barriers. The cluster must be healed, and no earlier change may still apply.
     */
    public void checkPayments() {
        for (Alias alias : aliases) {
            Response found =
                    recorder.executeRequest(client.chooseNode(), new GetAlias(alias.hash, true), Response.class);
            long expectedPayee = found instanceof Response.Alias present ? present.account() : 0;
            List<Operation> attempts = new ArrayList<>();
            alias.attestations.reversed().stream()
                    .limit(MAX_PROBED_ATTESTATION_COUNT)
                    .forEach(attestation -> otherParties.forEach(payer -> attempts.add(recorder.submitRequest(
                            client.chooseNode(), attestAlias(createPayment(alias, payer), attestation)))));
            List<Response.Transfer> transfers = new ArrayList<>(recorder.executeAll(
                    client.chooseNode(),
                    otherParties.stream()
                            .map(payer -> createPayment(alias, payer))
                            .toList(),
                    Response.Transfer.class));
            cluster.getScheduler()
                    .runUntil(
                            () -> attempts.stream().allMatch(Operation::isDone),
                            SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
            for (Operation attempt : attempts) {
                if (attempt.getResponse() instanceof Response.Transfer transfer) {
                    transfers.add(transfer);
                }
            }
            transfers.forEach(transfer -> Invariant.P15_ALIASES.checkCondition(
                    transfer.payee() == expectedPayee, "%s, expected payee=%s", transfer, expectedPayee));
        }
    }
}
