package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.SHARDING;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.message.Message;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.replica.machine.Principal;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SettingsVersionJumpTest {
    @Test
    void answersAChangeThatIsConfirmedTogetherWithTheJumpBeforeIt() {
        var cluster = new TestCluster();
        int controlShard = SHARDING.getControlShard();
        cluster.prepareRollback(controlShard).run();
        cluster.applyEntry(
                controlShard, replica -> replica.machine.getChannelReconciler().applyCompletion());
        // No version is issued before its time.
        cluster.advanceTime(1_000);
        CompletableFuture<Response> response =
                cluster.startRequest(Principal.OPERATOR, new PutFee("EUR", new Settings.FeeSchedule(1, 0)));
        long version = cluster.getOwner(controlShard).machine.getSettings().version();
        assertThat(response).isNotDone();

        for (int shard = 0; shard < SHARDING.shardCount(); shard++) {
            int sourceShard = shard;
            cluster.applyEntry(
                    controlShard,
                    replica -> replica.machine.applyMessage(sourceShard, new Message.SettingsConfirmation(version)));
        }

        assertThat(response).isCompletedWithValueMatching(Response.SettingsExcerpt.class::isInstance);
    }
}
