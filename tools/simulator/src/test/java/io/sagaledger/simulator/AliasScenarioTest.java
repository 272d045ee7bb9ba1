package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.ResolveAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AliasScenarioTest {
    private static final int OPERATOR_ID = Principal.OPERATOR.participantId();
    private static final int SHARD_COUNT = 10;

    private final Scenario scenario = new Scenario(5, Scenario.TWO_NODES_PER_SITE);
    private final SplittableRandom random = new SplittableRandom(5);
    private final List<Long> accounts = IntStream.range(0, SHARD_COUNT + 2)
            .mapToObj(index -> scenario.createAccount(index % SHARD_COUNT))
            .toList();
    private final long payee = accounts.get(SHARD_COUNT);
    private final long newPayee = accounts.getLast();
    private int keyCount;

    @Test
    void addsNoRoundTripBetweenSites() {
        List<AliasHash> aliases = createAliases(20);
        scenario.runFor(SECOND);

        for (int index = 0; index < aliases.size(); index++) {
            String node = "s" + (1 + index % 5) + "n1";
            long payer = accounts.get(index % SHARD_COUNT);
            long byIdNanos = measureLatencyNanos(
                    node, scenario.createTransfer(payer, payee, 1).withAttestation((Response.Attestation)
                            scenario.executeRequest(node, new FindPayee(payee))));

            assertThat(measureLatencyNanos(node, createPayment(payer, aliases.get(index))))
                    .isLessThan(byIdNanos + 20 * MILLISECOND);
        }
        scenario.close();
    }

    @Test
    void resolvesNoOtherAliasAgainDuringAFloodOfMoves() {
        List<AliasHash> paid = createAliases(200);
        List<AliasHash> moved = createAliases(4_000);
        List<Operation> operations = new ArrayList<>();

        for (int index = 0; index < moved.size(); index++) {
            String node = "s" + (1 + index % 5) + "n1";
            operations.add(
                    scenario.submitRequest(node, fenceWrite(new UpdateAlias(moved.get(index), newPayee, OPERATOR_ID))));
            if (index % 4 == 0) {
                operations.add(scenario.submitRequest(
                        node,
                        createPayment(
                                accounts.get(random.nextInt(SHARD_COUNT)), paid.get(random.nextInt(paid.size())))));
            }
            scenario.runFor(MILLISECOND);
        }

        assertThat(operations).map(scenario::awaitResponse).noneMatch(Response::isProblem);
        assertThat(countStaleAttestations()).isZero();
        scenario.close();
    }

    @Test
    void paysAnAliasAgainAfterItsMoveHasTimedOut() {
        AliasHash alias = createAliasInShard(1);
        scenario.cluster.getChannelStalls().stallChannel(1, 5, 6 * SECOND);

        assertThat(scenario.awaitError(
                        scenario.submitRequest("s1n1", fenceWrite(new UpdateAlias(alias, newPayee, OPERATOR_ID)))))
                .isEqualTo(ErrorCode.NO_QUORUM);

        assertThat(scenario.executeTransfer("s1n1", createPayment(accounts.getFirst(), alias))
                        .payee())
                .isEqualTo(payee);
        scenario.close();
    }

    @Test
    void paysAnAliasAfterTheSiteOfItsMoveHasFailed() {
        AliasHash alias = createAliasInShard(1);
        scenario.runFor(SECOND);
        scenario.cluster.getChannelStalls().stallChannel(1, 5, 2 * SECOND);
        var _ = scenario.submitRequest("s5n1", fenceWrite(new UpdateAlias(alias, newPayee, OPERATOR_ID)));
        scenario.runUntil(
                () -> ((Response.AliasAttestation)
                                scenario.executeRequest("s3n1", new ResolveAlias(alias, false, false)))
                        .equals(Response.AliasAttestation.ofRetryOnly(payee, OPERATOR_ID)),
                SECOND);
        Operation payment = scenario.submitRequest("s3n1", createPayment(accounts.getFirst(), alias));
        // The move waits for the stalled channel, and renews its fence meanwhile.
        scenario.runFor(SECOND);

        scenario.getNodes("s5n1", "s5n2").forEach(SimulatedNode::crashProcess);
        Response response = scenario.awaitResponse(payment);

        assertThat(response).isInstanceOfSatisfying(Response.Transfer.class, transfer -> {
            assertThat(transfer.state()).isEqualTo(TransferState.COMPLETED);
            assertThat(transfer.payee()).isEqualTo(payee);
        });
        scenario.close();
    }

    private AliasHash createAliasInShard(int shard) {
        return Stream.generate(() -> createAliases(1).getFirst())
                .filter(hash -> hash.getShard(scenario.cluster.getTopology().sharding()) == shard)
                .findFirst()
                .orElseThrow();
    }

    private long countStaleAttestations() {
        return IntStream.range(0, SHARD_COUNT)
                .mapToLong(shard -> SagaStatistics.of(scenario.getStatus(shard < 5 ? "s1n1" : "s1n2", shard))
                        .staleAliasAttestations())
                .sum();
    }

    private long measureLatencyNanos(String node, CreateTransfer payment) {
        long startNanos = scenario.cluster.getScheduler().getNowNanos();
        assertThat(scenario.executeTransfer(node, payment).state()).isEqualTo(TransferState.COMPLETED);
        return scenario.cluster.getScheduler().getNowNanos() - startNanos;
    }

    private List<AliasHash> createAliases(int count) {
        List<AliasHash> aliases = Stream.generate(
                        () -> AliasHash.of(AliasType.IBAN, random.nextLong(), random.nextLong()))
                .limit(count)
                .toList();
        scenario.client.executeAll(
                scenario.getNode("s1n1"),
                aliases.stream()
                        .map(alias -> fenceWrite(new CreateAlias(alias, payee, OPERATOR_ID)))
                        .toList(),
                Response.Alias.class);
        return aliases;
    }

    private FencedWrite fenceWrite(Request.Fenceable write) {
        return new FencedWrite(
                write,
                scenario.cluster.getScheduler().getWallMillis() + FencedWrite.TIMEOUT_MILLIS,
                "change-" + ++keyCount);
    }

    private CreateTransfer createPayment(long payer, AliasHash alias) {
        return scenario.createTransfer(payer, 0, 1)
                .withOptions(null, TransferAttributes.NONE.withAliases(new PartyAliases(null, alias)));
    }
}
