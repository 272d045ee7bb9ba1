package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.PutAvailability;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.settings.ReplicatedSettings;
import io.sagaledger.settings.SettingsOutputs;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The replicas of a node hold the same settings, which must not take memory once per replica. */
class SharedSettingsTest {
    private static final int PARTICIPANT_COUNT = 20;

    /** No other test of this process, which shares the cache, has versions near this one. */
    private static final long FIRST_VERSION = 7_654_321;

    private static final SettingsOutputs NO_OUTPUTS = (SettingsOutputs) Proxy.newProxyInstance(
            SettingsOutputs.class.getClassLoader(), new Class<?>[] {SettingsOutputs.class}, (_, _, _) -> null);

    @Test
    void sharesTheUnchangedPartsOfCheckpointsOfDifferentVersions() {
        Settings older = createSettings(FIRST_VERSION);
        Settings newer = applyWrite(older, createSignOff(0));

        Settings first = loadReplica(newer).getSettings();
        Settings second = loadReplica(older).getSettings();

        assertThat(first).isEqualTo(newer);
        assertThat(second).isEqualTo(older);
        assertThat(second.getParticipant("bank1")).isSameAs(first.getParticipant("bank1"));
        assertThat(second.participantsById().get(2)).isSameAs(first.getParticipant("bank1"));
    }

    @Test
    void holdsOneInstanceAfterReplicasReplayFromDifferentVersions() {
        List<Request.SettingsWrite> writes = IntStream.range(0, 5)
                .mapToObj(SharedSettingsTest::createSignOff)
                .toList();
        List<ReplicatedSettings> replicas = new ArrayList<>();
        Settings checkpoint = createSettings(FIRST_VERSION + 100);
        for (Request.SettingsWrite write : writes) {
            replicas.add(loadReplica(checkpoint));
            checkpoint = applyWrite(checkpoint, write);
        }

        for (int index = 0; index < writes.size(); index++) {
            writes.subList(index, writes.size()).forEach(replicas.get(index)::applyChange);
        }

        Settings shared = replicas.getFirst().getSettings();
        assertThat(shared).isEqualTo(checkpoint);
        assertThat(replicas)
                .allSatisfy(replica -> assertThat(replica.getSettings()).isSameAs(shared));
    }

    @Test
    void keepsDifferentSettingsOfOneVersionApart() {
        Settings base = createSettings(FIRST_VERSION + 200);
        Settings lost = applyWrite(base, new PutParticipant("lost", Patch.ofAbsent(), "secret"));
        Settings surviving = applyWrite(base, createSignOff(1));

        for (Settings settings : List.of(lost, surviving)) {
            ReplicatedSettings replica = loadReplica(settings);
            assertThat(replica.getSettings()).isEqualTo(settings);
            replica.applyChange(createSignOff(2));
            assertThat(replica.getSettings()).isEqualTo(applyWrite(settings, createSignOff(2)));
        }
    }

    private static Settings createSettings(long firstVersion) {
        Settings settings = Settings.EMPTY.withVersion(firstVersion);
        for (int index = 0; index < PARTICIPANT_COUNT; index++) {
            settings = applyWrite(settings, new PutParticipant("bank" + index, Patch.ofAbsent(), "secret"));
        }
        return settings;
    }

    private static Request.SettingsWrite createSignOff(int index) {
        return new PutAvailability("bank" + index, false);
    }

    private static Settings applyWrite(Settings settings, Request.SettingsWrite write) {
        return write.applyTo(settings.withVersion(settings.version() + 1));
    }

    /** Returns a replica that has decoded {@code settings}. */
    private static ReplicatedSettings loadReplica(Settings settings) {
        var writer = new ByteWriter();
        MessageCodec.writeMessage(new Message.SettingsSnapshot(settings), writer);
        var replica = new ReplicatedSettings(1, NO_OUTPUTS);
        replica.applySnapshot(
                ((Message.SettingsSnapshot) MessageCodec.readMessage(new ByteReader(writer.toByteArray()))).settings());
        return replica;
    }
}
