package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.OperatorRole;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.CreateOperatorToken;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two clusters continue the same empty log. The first stands for the entries that the second has lost. */
class LostIdentifierTest {
    private static final long GENERATION = 1_800_000_000_000L;
    private static final long ID_CYCLE_MILLIS = ((1L << 31) - (1 << 24)) * 1_000 / 16;

    @ParameterizedTest
    @CsvSource({"3,false", "3,true", "2,false", "2,true", "1,false"})
    void issuesNoLostIdentifier(int levelAtRecovery, boolean losesAGeneration) {
        TestCluster lost = losesAGeneration ? recoverCluster(levelAtRecovery, GENERATION - 20_000) : new TestCluster();
        Principal lostToken = lost.createParticipant("bank", null);
        long lostSequence = runTransfer(lost);

        TestCluster recovered = recoverCluster(levelAtRecovery, GENERATION);
        Principal newToken = recovered.createParticipant("bank", null);
        long newSequence = runTransfer(recovered);

        assertProblem(
                recovered.submitRequest(lostToken, createRequest("lost", PAYEE, 900, false)), ErrorCode.UNAUTHORIZED);
        assertThat(newToken.participantId()).isNotEqualTo(lostToken.participantId());
        assertThat(newToken.tokenId()).isGreaterThan(lostToken.tokenId());
        assertThat(newSequence).isGreaterThan(lostSequence);
    }

    @ParameterizedTest
    @CsvSource({"2,1", "1,400"})
    void issuesNoIdentifierOfTheLostGenerations(int generationCount, int participantCount) {
        TestCluster lost = new TestCluster(1_000);
        for (int index = 0; index < generationCount; index++) {
            startGeneration(lost, GENERATION + 20_000L * index);
            lost.createParticipant("bank" + index, null);
        }
        List<Principal> lostTokens = IntStream.range(0, participantCount)
                .mapToObj(index -> lost.createParticipant("other" + index, null))
                .toList();

        TestCluster recovered = recoverCluster(FeatureLevel.LATEST, lost.getTimeMillis() + 20_000);

        Principal newToken = recovered.createParticipant("bank", null);
        // The version before that of the token added its participant.
        assertThat(newToken.tokenId() - 1).isGreaterThan(lostTokens.getLast().tokenId());
        assertThat(lostTokens).extracting(Principal::participantId).doesNotContain(newToken.participantId());
        assertThat(recovered.getOwner(0).machine.getSettings().version())
                .isGreaterThan(lost.getOwner(0).machine.getSettings().version());
    }

    /** The lost generation's clocks were an hour ahead, and the surviving one starts when the corrected clocks show the same time. */
    @Test
    void issuesNoParticipantIdOfALostGenerationWhoseClocksWereAhead() {
        Principal lostToken = recoverCluster(FeatureLevel.LATEST, GENERATION).createParticipant("lost", null);
        TestCluster recovered = recoverCluster(FeatureLevel.LATEST, GENERATION + 10);

        Principal newToken = recovered.createParticipant("new", null);
        recovered.createAccount(PAYER, "new", 1_000);

        assertThat(newToken.participantId()).isNotEqualTo(lostToken.participantId());
        assertProblem(
                recovered.submitRequest(lostToken, createRequest("lost", PAYEE, 900, false)), ErrorCode.UNAUTHORIZED);
    }

    @Test
    void acceptsNoOperatorTokenOfALostGenerationWhoseClocksWereAhead() {
        Principal lostToken = createOperator(recoverCluster(FeatureLevel.LATEST, GENERATION), "lost");
        TestCluster recovered = recoverCluster(FeatureLevel.LATEST, GENERATION + 10);
        Principal newToken = createOperator(recovered, "new");
        recovered.createAccount(PAYER, null, 1_000);

        assertThat(newToken.tokenId()).isEqualTo(lostToken.tokenId());
        assertProblem(
                recovered.submitRequest(lostToken, createRequest("lost", PAYEE, 900, false)), ErrorCode.UNAUTHORIZED);
        assertThat(recovered.submitRequest(newToken, createRequest("new", PAYEE, 900, false)))
                .isInstanceOf(Response.Transfer.class);
    }

    /** A node of level 3 cannot decode a checksum. */
    @Test
    void addsNoChecksumToAnOperatorTokenBelowLevel4() {
        TestCluster cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_3);
        startGeneration(cluster, GENERATION);

        assertThat(createOperator(cluster, "new").tokenChecksum()).isZero();
    }

    /** Returns the caller as it arrives from a gateway. */
    private static Principal createOperator(TestCluster cluster, String name) {
        cluster.changeSettings(new CreateOperatorToken(name, OperatorRole.ADMIN, name));
        Settings settings = cluster.getOwner(0).machine.getSettings();
        var writer = new ByteWriter();
        Objects.requireNonNull(settings.operatorTokens().findCaller(name, settings.featureLevel()))
                .writeTo(writer);
        return Principal.readFrom(new ByteReader(writer.toByteArray()));
    }

    @Test
    void skipsIssuedIdentifiersWhenTheyWrapAround() {
        TestCluster cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_3);
        startGeneration(cluster, GENERATION);
        Principal first = cluster.createParticipant("first", null);

        startGeneration(cluster, GENERATION + ID_CYCLE_MILLIS);

        assertThat(cluster.createParticipant("second", null))
                .isEqualTo(new Principal(first.tokenId() + 1, first.tokenId() + 2));
    }

    @Test
    void skipsIssuedTokenIdsWhenTheyWrapAroundAtTheLatestLevel() {
        TestCluster cluster = recoverCluster(FeatureLevel.LATEST, GENERATION);
        Principal first = cluster.createParticipant("first", null);

        startGeneration(cluster, GENERATION + ID_CYCLE_MILLIS);
        Principal second = cluster.createParticipant("second", null);

        assertThat(second.tokenId()).isEqualTo(first.tokenId() + 1);
        assertThat(second.participantId()).isNotEqualTo(first.participantId());
    }

    @Test
    void keepsIdentifiersSmallAcrossElections() {
        TestCluster cluster = new TestCluster();
        cluster.changeOwners();

        assertThat(cluster.createParticipant("bank", null)).isEqualTo(new Principal(1, 2));
        assertThat(runTransfer(cluster)).isLessThan(10);
    }

    @Test
    void replaysAGenerationOfLevel2WithoutAJump() {
        TestCluster cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_2);
        cluster.startEpoch(GENERATION);

        assertThat(cluster.createParticipant("bank", null)).isEqualTo(new Principal(1, 2));
        assertThat(runTransfer(cluster)).isLessThan(10);
    }

    private static TestCluster recoverCluster(int level, long generation) {
        TestCluster cluster = TestCluster.createAtLevel(level);
        startGeneration(cluster, generation);
        if (level < FeatureLevel.LATEST) {
            cluster.activateLevel(FeatureLevel.LATEST);
        }
        return cluster;
    }

    private static void startGeneration(TestCluster cluster, long generation) {
        cluster.advanceTime(generation - cluster.getTimeMillis());
        cluster.startEpoch(generation);
    }

    private static long runTransfer(TestCluster cluster) {
        cluster.createAccount(PAYER, "bank", 1_000);
        cluster.createAccount(PAYEE, null, 0);
        return cluster.runSaga(createRequest("key", PAYEE, 1, false)).id().sequence();
    }
}
