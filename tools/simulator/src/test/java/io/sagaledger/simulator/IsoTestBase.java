package io.sagaledger.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.iso20022.StatusReport;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.FeatureLevel;
import java.time.Duration;

/** Two accounts of each bank in an {@link IsoScenario}, and the messages between them. */
abstract class IsoTestBase {
    static final Duration REUSE_DELAY = Duration.ofHours(25);
    static final String FIRST_UETR = "3f6c1a52-8e0d-4b7a-9c41-5d2e7f90ab13";
    static final String SECOND_UETR = "4f6c1a52-8e0d-4b7a-9c41-5d2e7f90ab13";

    IsoScenario iso;
    long payer;
    long payee;
    long otherPayer;
    long otherPayee;

    void startCluster() {
        startCluster(FeatureLevel.LATEST);
    }

    void startCluster(int featureLevel) {
        iso = new IsoScenario(1, featureLevel);
        payer = iso.scenario.createAccount(0, "north");
        payee = iso.scenario.createAccount(1, "south");
        otherPayer = iso.scenario.createAccount(2, "north");
        otherPayee = iso.scenario.createAccount(3, "south");
    }

    /** Returns the status and the reason code of {@code report}, such as {@code RJCT AM04}. */
    static String formatStatus(StatusReport report) {
        return report.status().getCode()
                + (report.reason() == null ? "" : " " + report.reason().code());
    }

    static String formatId(String paymentId) {
        return IsoDocuments.formatElement("OrgnlClrSysRef", paymentId);
    }

    String sendAsSouth(String document) {
        return formatStatus(iso.sendMessage(iso.south, document));
    }

    String sendAsNorth(String document) {
        return formatStatus(iso.sendMessage(iso.north, document));
    }

    /** Returns the id of the new recall. */
    String openRecall(String recallId, String reference) {
        StatusReport report = iso.sendMessage(iso.north, iso.createMessage().writeRecall(recallId, reference));
        assertThat(formatStatus(report)).as("%s", report).isEqualTo("ACCP");
        return report.payment().clearingReference();
    }

    void assertState(String transferId, TransferState expected) {
        assertThat(iso.getTransfer(transferId).state()).isEqualTo(expected);
    }

    void assertReceivedAmounts(long expectedOfPayee, long expectedOfOtherPayee) {
        assertThat(new long[] {iso.getBalanceChange(payee), iso.getBalanceChange(otherPayee)})
                .containsExactly(expectedOfPayee, expectedOfOtherPayee);
    }
}
