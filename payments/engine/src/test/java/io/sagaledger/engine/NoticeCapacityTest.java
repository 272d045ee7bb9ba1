package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Metadata;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ShardCapacity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many banks pay one whose credit endpoint takes no notice. */
class NoticeCapacityTest {
    private static final long HEAP_BYTES = 2 << 20;
    private static final TransferAttributes ATTRIBUTES =
            TransferAttributes.of(Metadata.of(Map.of("text", "x".repeat(2_000))), false);

    private record Payer(Principal principal, long account) {
        CreateTransfer createTransfer(String key) {
            return new CreateTransfer(account, key, SAME_SHARD_PAYEE, 1, TIMEOUT_MILLIS, null, false, true)
                    .withOptions(null, ATTRIBUTES);
        }
    }

    @ParameterizedTest
    @CsvSource({
        FeatureLevel.LEVEL_5 + ",50,90,100,APPROVING",
        FeatureLevel.LEVEL_6 + ",50,60,75,COMPENSATED",
        FeatureLevel.LEVEL_6 + ",5,45,60,APPROVING"
    })
    void boundsTheHeapOfAllPayersNoticesAndDeclinesALightPayerLast(
            int level, int payerCount, int minPercent, int maxPercent, TransferState lightPayerState) {
        TestCluster cluster = TestCluster.createAtLevel(level);
        cluster.changeSettings(new PutParticipant(
                "payee", Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.of("https://bank.example/credits")));
        cluster.createAccount(SAME_SHARD_PAYEE, "payee", 0);
        List<Payer> payers = new ArrayList<>();
        for (int index = 0; index <= payerCount; index++) {
            payers.add(new Payer(
                    cluster.createParticipant("payer-" + index, null),
                    TestCluster.findAccountId(0, 1_000L * (index + 1))));
            cluster.createAccount(payers.getLast().account(), "payer-" + index, 1_000);
        }
        Payer lightPayer = payers.removeLast();
        cluster.submitRequest(
                new SetCapacity(0, new ShardCapacity(HEAP_BYTES, 0, ShardCapacity.UNLIMITED_BYTES, 1_000)));

        for (int round = 0; round < 1_200 / payerCount; round++) {
            String key = "key" + round;
            cluster.applyEntry(
                    0,
                    replica -> payers.forEach(
                            payer -> replica.machine.applyWrite(payer.principal(), payer.createTransfer(key), false)));
            cluster.advanceTime(TIMEOUT_MILLIS);
            cluster.expireSagas();
        }

        assertThat(100 * cluster.getOwner(0).machine.estimateTableBytes() / HEAP_BYTES)
                .isBetween((long) minPercent, (long) maxPercent);
        var transfer =
                (Response.Transfer) cluster.submitRequest(lightPayer.principal(), lightPayer.createTransfer("light"));
        assertThat(transfer.state()).isEqualTo(lightPayerState);
    }
}
