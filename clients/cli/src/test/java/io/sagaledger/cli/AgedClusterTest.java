package io.sagaledger.cli;

import static io.sagaledger.cli.IsoTestBank.CURRENCY;
import static io.sagaledger.cli.IsoTestBank.formatCreditTransfers;
import static io.sagaledger.cli.IsoTestBank.formatMessage;
import static io.sagaledger.cli.IsoTestBank.listTexts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.sagaledger.client.Alias;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.EndpointChanges;
import io.sagaledger.client.EventReader;
import io.sagaledger.client.IsoOptions;
import io.sagaledger.client.Message;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.NewTransferGroup;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.client.TransferGroup;
import io.sagaledger.client.Window;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.Sharding;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Uses the features on real nodes after a generation. Each bank is added afterwards, so its id has up to 31 bits, and pays from a shard with three
 * hexadecimal digits, so its transfers' ids have 34 characters.
 */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AgedClusterTest {
    private static final int SHARD_COUNT = 260;
    private static final int FIRST_LONG_SHARD = 0x100;
    private static final int LONG_ID_LENGTH = 34;

    private final PrimitiveIterator.OfLong accounts = LongStream.iterate(10_000, account -> account + 2)
            .filter(account -> new Sharding(SHARD_COUNT).getShard(account) >= FIRST_LONG_SHARD)
            .iterator();

    private LocalCluster cluster;
    private ClientConfig config;
    private SagaledgerClient operator;
    private IsoTestBank north;
    private IsoTestBank south;

    @BeforeAll
    @Timeout(400)
    void startCluster() throws Exception {
        cluster = LocalCluster.createTemporary(new ClusterOptions(1, SHARD_COUNT, NetworkProfile.NONE));
        cluster.addNodeJavaOptions(
                List.of("-Xms64m", "-Xmx1g", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1"));
        cluster.startNodes();
        cluster.getFaults().startGeneration();
        config = cluster.readClusterFile().createClientConfig();
        operator = new SagaledgerClient(config);
        // Waits until all shards have reconciled.
        new ApiCaller(config.nodes(), config.token()).readJson("/v1/audit");
    }

    @AfterAll
    void stopCluster() {
        if (operator != null) {
            operator.close();
        }
        cluster.close();
    }

    @BeforeEach
    void addBanks() throws Exception {
        north = new IsoTestBank(operator, config.nodes(), Participant.MessageFormat.ISO20022, accounts.nextLong());
        south = new IsoTestBank(operator, config.nodes(), Participant.MessageFormat.ISO20022, accounts.nextLong());
        // A token's id comes from the same range as those of participants.
        assertThat(operator.createToken(north.name).join().id())
                .isGreaterThanOrEqualTo((int) Settings.FIRST_RECOVERED_VERSION);
    }

    @AfterEach
    void checkNodes() throws Exception {
        north.close();
        south.close();
        assertThat(cluster.getNodes()).allMatch(cluster::isRunning);
    }

    @Test
    void deliversEachOutcomeOfAPaymentAsADocument() throws Exception {
        String paidId = sendPayment("T1", "10", "<TxSts>ACCP</TxSts>");
        List<Message> notices = new ArrayList<>(
                List.of(south.takeMessage(Message.Type.CREDITED), north.takeMessage(Message.Type.COMPLETED)));
        String declinedId = sendPayment("T2", "20", "<TxSts>RJCT</TxSts>");
        notices.add(north.takeMessage(Message.Type.CANCEL));

        assertThat(paidId).hasSize(LONG_ID_LENGTH);
        assertThat(listFirstTexts(notices, "TxSts")).containsExactly("ACSC", "ACSC", "RJCT");
        assertThat(listFirstTexts(notices, "ClrSysRef")).containsExactly(paidId, paidId, declinedId);
        assertThat(listFirstTexts(notices, "MsgId")).doesNotHaveDuplicates().allMatch(id -> id.length() <= 35);
        assertThat(south.getBalanceChange()).isEqualTo(1_000);
    }

    @Test
    void rejectsAndAcceptsRecallsAndRefunds() throws Exception {
        String paymentId = north.completePayment("T1", "10", south);

        north.sendMessage(formatRecall("C1", paymentId));
        Message firstRecall = south.takeMessage(Message.Type.RECALL_REQUESTED);
        south.sendMessage(formatMessage(
                "camt.029.001.09",
                "RsltnOfInvstgtn",
                "<Assgnmt><Id>A2</Id></Assgnmt><CxlDtls><TxInfAndSts><OrgnlClrSysRef>%s</OrgnlClrSysRef><TxCxlSts>RJCR</TxCxlSts></TxInfAndSts></CxlDtls>"
                        .formatted(paymentId)));
        String resolution = north.takeMessage(Message.Type.RECALL_COMPENSATED).document();
        north.sendMessage(formatRecall("C2", paymentId));
        south.takeMessage(Message.Type.RECALL_REQUESTED);
        south.sendMessage(formatReturn("R1", paymentId, "4"));
        String returned = north.takeMessage(Message.Type.RECALL_COMPLETED).document();
        var refundReport = south.sendMessage(formatReturn("R2", paymentId, "1"), IsoOptions.ACCEPTED);
        north.sendVerdict(north.takeMessage(Message.Type.APPROVE_CREDIT), "<TxSts>ACCP</TxSts>");

        assertThat(firstRecall.transferId()).hasSize(LONG_ID_LENGTH);
        assertThat(listTexts(firstRecall.document(), "OrgnlClrSysRef")).containsExactly(paymentId);
        assertThat(listTexts(resolution, "TxCxlSts")).containsExactly("RJCR");
        assertThat(listTexts(returned, "RtrdIntrBkSttlmAmt")).containsExactly("4.00");
        assertThat(listTexts(refundReport.join(), "TxSts")).containsExactly("ACSC");
        assertThat(listTexts(north.takeMessage(Message.Type.CREDITED).document(), "TxSts"))
                .containsExactly("ACSC");
        assertThat(south.getBalanceChange()).isEqualTo(500);
    }

    @Test
    void streamsAndListsOnlyTheEventsOfEachBank() throws Exception {
        String cursor = north.client.listEvents("now", 1, true).join().cursor();
        try (EventReader northEvents = north.client.openEventReader(cursor, true);
                EventReader southEvents = south.client.openEventReader(
                        south.client.listEvents("now", 1, false).join().cursor(), false)) {
            String depositId =
                    operator.deposit(north.account, "deposit", 5).join().id();
            String paymentId = north.completePayment("T1", "10", south);

            assertThat(readEventIds(northEvents, 2)).containsExactly(depositId, paymentId);
            assertThat(readEventIds(southEvents, 1)).containsExactly(paymentId);
            assertThat(north.client.listEvents(cursor, 100, true).join().transfers())
                    .extracting(Transfer::id)
                    .containsExactly(depositId, paymentId);
        }
    }

    @Test
    void closesAWindowWithItsStatementAndExports(@TempDir Path directory) throws Exception {
        String paymentId = north.completePayment("T1", "10", south);
        int window = north.client.getTransfer(paymentId).join().window();

        operator.closeWindow(window).join();

        assertThat(south.client.getWindow(window, null).join().positions())
                .extracting(Window.Position::participant, position -> String.valueOf(position.received()))
                .containsExactly(tuple(south.name, "1000"));
        String statement = Files.readString(south.client
                .saveWindowStatement(window, null, directory.resolve("statement.xml"))
                .join());
        assertThat(listTexts(statement, "AcctSvcrRef")).containsExactly(paymentId);
        String transfers = new ExportFiles(cluster.getDirectory(), directory)
                .exportTable("transfers.csv", "--participant=" + south.name, "--window=" + window);
        assertThat(ExportFiles.queryRows("SELECT id FROM " + transfers)).contains(paymentId);
        String entries = new ExportFiles(cluster.getDirectory(), directory)
                .exportTable("entries.csv", "--type=entries", "--participant=" + south.name);
        assertThat(ExportFiles.queryRows(
                        "SELECT amount FROM %s WHERE transfer_id = '%s'".formatted(entries, paymentId)))
                .containsExactly("1000");
    }

    @Test
    void enforcesACapAndAQuota() throws Exception {
        operator.putCap(north.name, CURRENCY, 1_500).join();
        operator.putQuotas(north.name, new Participant.Quotas(2L, null)).join();

        north.completePayment("T1", "10", south);
        Transfer refused = north.client
                .createTransfer(new NewTransfer("over", north.account, south.account, 501))
                .join();

        assertThat(refused.reason()).isEqualTo("net_debit_cap_exceeded");
        byte[] thirdAccount = "{\"id\":%d,\"currency\":\"SEK\"}"
                .formatted(north.account + 1_000_000)
                .getBytes(StandardCharsets.UTF_8);
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(
                                north.postBytes("/v1/accounts", thirdAccount).body())
                        .contains("quota_exceeded"));
    }

    @Test
    void paysAMovedAliasAndAGroup() {
        operator.updateEndpoints(north.name, EndpointChanges.NONE.withApprovesCredits(false))
                .join();
        Alias.Name alias = Alias.Name.ofIban(north.iban);
        north.client.updateAlias(alias, north.account + 1).join();

        Transfer transfer = south.client
                .createTransfer(new NewTransfer("alias", south.account, alias, 7))
                .join();
        TransferGroup group = south.client
                .createTransferGroup(new NewTransferGroup(
                        "group",
                        List.of(
                                new NewTransferGroup.Leg(south.account, north.account, 20),
                                new NewTransferGroup.Leg(south.account + 1, north.account, 30))))
                .join();

        assertThat(transfer.payee()).isEqualTo(north.account + 1);
        assertThat(south.client.getTransferGroup(group.id()).join()).isEqualTo(group);
        assertThat(north.getBalanceChange()).isEqualTo(50);
        assertThat(south.getBalanceChange()).isEqualTo(-27);
    }

    /** Sends a payment without waiting for its outcome, which the payer's bank therefore gets as a notice. Returns its id. */
    private String sendPayment(String txId, String amount, String verdict) throws InterruptedException {
        var report = north.sendMessage(
                formatCreditTransfers(north.formatTransfer(txId, amount, south)), IsoOptions.ACCEPTED);
        south.sendVerdict(south.takeMessage(Message.Type.APPROVE_CREDIT), verdict);
        return listTexts(report.join(), "ClrSysRef").getFirst();
    }

    private static List<String> listFirstTexts(List<Message> messages, String name) {
        return messages.stream()
                .map(message -> listTexts(message.document(), name).getFirst())
                .toList();
    }

    private static List<String> readEventIds(EventReader reader, int minCount) throws InterruptedException {
        List<String> ids = new ArrayList<>();
        while (ids.size() < minCount) {
            reader.readPage().transfers().forEach(event -> ids.add(event.id()));
        }
        return ids;
    }

    private static String formatRecall(String recallId, String paymentId) {
        return formatMessage(
                "camt.056.001.08",
                "FIToFIPmtCxlReq",
                "<Assgnmt><Id>A1</Id></Assgnmt><Undrlyg><TxInf><CxlId>%s</CxlId><OrgnlClrSysRef>%s</OrgnlClrSysRef></TxInf></Undrlyg>"
                        .formatted(recallId, paymentId));
    }

    private static String formatReturn(String returnId, String paymentId, String amount) {
        return formatMessage("pacs.004.001.10", "PmtRtr", """
                <GrpHdr><MsgId>M2</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
                <TxInf><RtrId>%s</RtrId><OrgnlClrSysRef>%s</OrgnlClrSysRef><RtrdIntrBkSttlmAmt Ccy="SEK">%s</RtrdIntrBkSttlmAmt></TxInf>
                """.formatted(Instant.now(), returnId, paymentId, amount));
    }
}
