package io.sagaledger.cli;

import static io.sagaledger.cli.IsoTestBank.formatAgent;
import static io.sagaledger.cli.IsoTestBank.formatCreditTransfers;
import static io.sagaledger.cli.IsoTestBank.formatIban;
import static io.sagaledger.cli.IsoTestBank.listTexts;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.Alias;
import io.sagaledger.client.IsoOptions;
import io.sagaledger.client.Message;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A pacs.008 has one identity and one outcome, on real nodes. */
@Timeout(180)
class IsoIdentityProcessTest {
    private static final String APPROVAL = "<TxSts>ACCP</TxSts>";

    private SagaledgerClient operator;
    private IsoTestBank north;
    private IsoTestBank south;

    @BeforeEach
    void createBanks() throws Exception {
        List<URI> urls = SharedCluster.getReadyCluster()
                .readClusterFile()
                .createClientConfig()
                .nodes();
        operator = SharedCluster.createClient();
        north = new IsoTestBank(operator, urls, Participant.MessageFormat.ISO20022);
        south = new IsoTestBank(operator, urls, Participant.MessageFormat.ISO20022);
    }

    @AfterEach
    void closeClients() {
        north.close();
        south.close();
        operator.close();
    }

    @Test
    void givesThePaidStatusOnlyToCopiesOfThePayment() throws Exception {
        north.completePayment("T1", "1", south);
        String copy = north.formatTransfer("T1", "1", south);
        String otherDebtor = copy.replace(north.iban, formatIban(north.account + 1));

        assertThat(listCodes(formatCreditTransfers(
                        copy.replace("Invoice", "Order"),
                        copy.replace("Shop", "Other shop"),
                        copy.replace("</TxId>", "</TxId><UETR>" + UUID.randomUUID() + "</UETR>"),
                        otherDebtor.replace(south.bic, "NONESESS"))))
                .containsExactly("AM05", "AM05", "AM05", "RC01");
        assertThat(listCodes(shiftCreationTime(formatCreditTransfers(otherDebtor), -13)))
                .containsExactly("DT01");
        assertThat(List.of(
                        north.sendMessage(shiftCreationTime(formatCreditTransfers(copy), -13)),
                        north.sendMessage(formatCreditTransfers(copy), new IsoOptions(true, 7_000L, null))
                                .join()))
                .allSatisfy(report -> assertThat(listTexts(report, "TxSts")).containsExactly("ACSC"));
        assertThat(south.getBalanceChange()).isEqualTo(100);
    }

    @Test
    void repeatsARejectionWhoseCauseHasEnded() {
        long newAccount = south.account + 100_000;
        String newIban = formatIban(north.account + 100_000);
        String message = formatCreditTransfers(
                north.formatTransfer("debtor", "1", south).replace(north.iban, newIban),
                north.formatTransfer("creditor", "1", south)
                        .replace("<IBAN>" + south.iban + "</IBAN>", "<Othr><Id>" + newAccount + "</Id></Othr>"));
        assertThat(listCodes(message)).containsExactly("AC02", "AC03");

        north.client.createAlias(Alias.Name.ofIban(newIban), north.account).join();
        operator.createAccount(new NewAccount(newAccount, IsoTestBank.CURRENCY, south.name, 0, null))
                .join();

        assertThat(listCodes(message)).containsExactly("AC02", "AC03");
        assertThat(north.getBalanceChange()).isZero();
    }

    @Test
    void paysOnlyTheNamedCreditorAgent() throws Exception {
        String agent = formatAgent("CdtrAgt", south.bic);

        assertThat(listCodes(formatCreditTransfers(
                        north.formatTransfer("name", "1", south)
                                .replace(agent, "<CdtrAgt><FinInstnId><Nm>West</Nm></FinInstnId></CdtrAgt>"),
                        north.formatTransfer("other-bank", "1", south)
                                .replace(agent, formatAgent("CdtrAgt", north.bic)))))
                .containsExactly("RC01", "AC03");

        north.sendMessage(formatCreditTransfers(north.formatTransfer("iban-only", "1", south)
                .replace(agent, "<CdtrAgt><FinInstnId><Othr><Id>NOTPROVIDED</Id></Othr></FinInstnId></CdtrAgt>")));
        assertThat(listTexts(south.takeMessage(Message.Type.APPROVE_CREDIT).document(), "TxId"))
                .containsExactly("iban-only");
    }

    @Test
    void sendsTheOutcomeThatOnlyARepetitionHasAskedFor() throws Exception {
        String message = formatCreditTransfers(north.formatTransfer("T1", "1", south));
        CompletableFuture<String> first = north.sendMessage(message, IsoOptions.TERMINAL);
        Message request = south.takeMessage(Message.Type.APPROVE_CREDIT);
        assertThat(listTexts(north.sendMessage(message), "TxSts")).containsExactly("PDNG");

        south.sendVerdict(request, APPROVAL);

        assertThat(listTexts(first.join(), "TxSts")).containsExactly("ACSC");
        assertThat(listTexts(north.takeMessage(Message.Type.COMPLETED).document(), "TxSts"))
                .containsExactly("ACSC");
    }

    private List<String> listCodes(String message) {
        return listTexts(north.sendMessage(message), "Cd");
    }

    private static String shiftCreationTime(String message, int hours) {
        return message.replaceFirst(
                "<CreDtTm>[^<]+", "<CreDtTm>" + Instant.now().plus(Duration.ofHours(hours)));
    }
}
