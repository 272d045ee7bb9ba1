package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncarnationsTest {
    private static final int SOURCE = NodeIds.parse("s2n1");
    private static final int DESTINATION = NodeIds.parse("s2n2");
    private static final int SITE = NodeIds.getSite(SOURCE);
    private static final Incarnations BEFORE_MOVE = Incarnations.INITIAL.withNextIncarnation(SOURCE);

    @ParameterizedTest
    @CsvSource({"0,false,INTACT", "1,false,INTACT", "1,true,UNVERIFIED", "2,false,UNVERIFIED", "2000,false,UNVERIFIED"})
    void resumesTheSourceThroughAPeerThatStoredTheVector(int announcementCount, boolean rebooted, DiskState expected) {
        Incarnations announced = BEFORE_MOVE;
        for (int index = 0; index < announcementCount; index++) {
            announced = announced.withNextIncarnation(DESTINATION);
        }
        Incarnations resumed =
                announced.withResumedIncarnation(new Announcement(BEFORE_MOVE.get(SITE), rebooted), SOURCE);

        Incarnations received = copyThroughFrame(copyThroughWal(announced.mergeWith(copyThroughFrame(resumed))));

        assertThat(received.evaluateDiskState(BEFORE_MOVE, SOURCE)).isEqualTo(expected);
        assertThat(received.evaluateDiskState(Incarnations.INITIAL, SOURCE)).isEqualTo(DiskState.LOST);
        assertThat(received.withNextIncarnation(SOURCE).evaluateDiskState(BEFORE_MOVE, SOURCE))
                .isEqualTo(DiskState.LOST);
    }

    /** The source returns with a copy of its disk from before two of its own recoveries, and has voted since. */
    @Test
    void doesNotTakeTwoRecoveriesForAResumption() {
        Incarnations current = BEFORE_MOVE.withNextIncarnation(SOURCE).withNextIncarnation(SOURCE);

        assertThat(current.evaluateDiskState(BEFORE_MOVE, SOURCE)).isEqualTo(DiskState.LOST);
    }

    private static Incarnations copyThroughFrame(Incarnations incarnations) {
        var writer = new ByteWriter();
        incarnations.writeTo(writer);
        return Incarnations.readFrom(new ByteReader(writer.toByteArray()));
    }

    private static Incarnations copyThroughWal(Incarnations incarnations) {
        var writer = new ByteWriter();
        HardState.writeStates(
                List.of(new HardState(0, new int[] {0, 1, 2, 3, 4}, 1, 0, incarnations, DiskState.INTACT, 0, null)),
                writer);
        return HardState.readStates(new ByteReader(writer.toByteArray()))
                .getFirst()
                .incarnations();
    }
}
