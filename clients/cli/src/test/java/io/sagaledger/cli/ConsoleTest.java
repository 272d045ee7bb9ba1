package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.sagaledger.approval.Decision;
import io.sagaledger.approval.PullingBank;
import io.sagaledger.approval.Verdict;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.EndpointChanges;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.NewTransferGroup;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.client.TransferGroup;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.server.console.IncidentFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** The web console in Chromium, against real nodes. */
@Timeout(300)
class ConsoleTest {

    @AutoClose
    private final Browser browser = new Browser();

    @AutoClose
    private SagaledgerClient client;

    private LocalCluster cluster;
    private URI consoleUrl;

    @BeforeEach
    void openConsole() throws Exception {
        cluster = SharedCluster.getReadyCluster();
        client = SharedCluster.createClient();
        client.createAccount(new NewAccount(3000, "NZD", 1_000_000)).join();
        client.createAccount(new NewAccount(3001, "NZD", 0)).join();
        // The client prefers the first node, so this node learns the latencies only from its peer.
        consoleUrl = cluster.getNodes().getLast().url().resolve("/console");
        browser.openPage(consoleUrl.toString());
    }

    /** Script errors and Content Security Policy violations are logged. So are error responses of the API, which are expected. */
    @AfterEach
    void checkBrowserLog() {
        assertThat(browser.takeLogMessages())
                .allMatch(message -> message.matches(
                        ".*/(v1/.*|console/(currencies|latency|incidents|participants)) - Failed to load resource.*"));
    }

    @Test
    void showsDataOnlyWithTheOperatorToken() throws IOException {
        assertThat(consoleUrl.toURL().openConnection(Proxy.NO_PROXY).getHeaderField("Content-Security-Policy"))
                .startsWith("default-src 'none'")
                .doesNotContain("unsafe");
        browser.findElement("#token").sendKeys("invalid-token", Keys.ENTER);
        browser.waitForText("#sign-in-error", "not a viewer's or an admin's token");
        assertThat(browser.findElement("#dashboard").isDisplayed()).isFalse();

        signIn();
        browser.waitForText("#audit", "Money is conserved.*NZD.*IssuedNZD 10,000.00");
        browser.findElement("#deep-audit").sendKeys(Keys.ENTER);
        browser.waitForText("#deep-audit-result", "Money is conserved.*IssuedNZD 10,000.00");

        browser.findElement("#sign-out").click();
        browser.waitForText("#audit", "^$");
    }

    @Test
    void showsTheAvailabilityAndTheOutcomesOfABankWhoseStreamIsAtAnotherNode() throws Exception {
        client.putEndpoints(
                        "console-bank",
                        EndpointChanges.NONE
                                .withDelivery(Participant.Delivery.PULL)
                                .withApprovesCredits(true))
                .join();
        client.createAccount(new NewAccount(3090, "BND", 100)).join();
        client.createAccount(new NewAccount(3091, "BND", "console-bank", 0, null))
                .join();
        var config = new ClientConfig(
                List.of(cluster.getNodes().getFirst().url()),
                client.createToken("console-bank").join().token());
        signIn();
        browser.findElement("#participant-filter").sendKeys("Console-b");
        browser.waitForText("#participants tbody", "^console-bankunreachablepull, 0 streams0––00000$");

        try (var bank = new SagaledgerClient(config)) {
            bank.openMessageConsumer(new PullingBank(
                    request -> request.amount() == 1 ? Decision.APPROVED : new Decision(Verdict.DECLINED, 0)));
            browser.waitForText("#participants tbody", "^console-bankavailablepull, 1 stream");
            for (int amount = 1; amount <= 3; amount++) {
                client.createTransfer(new NewTransfer("console-" + amount, 3090, 3091, amount))
                        .join();
            }
            browser.waitForText("#participants tbody", "stream3[0-9,]+ ms[0-9,]+ ms12000$");

            bank.setAvailability("console-bank", false).join();
            browser.waitForText("#participants tbody", "^console-banksigned off");
        }
    }

    @Test
    void countsAndExplainsThePaymentsToABankThatHasSignedOff() throws IOException {
        client.putParticipant("console-away").join();
        client.createAccount(new NewAccount(3080, "NZD", "console-away", 0, null))
                .join();
        client.setAvailability("console-away", false).join();
        watchParticipant("console-away");

        client.createTransfer(new NewTransfer("away-1", 3000, 3080, 1)).join();
        Transfer transfer =
                client.createTransfer(new NewTransfer("away-2", 3000, 3080, 1)).join();

        browser.waitForText("#participants tbody", "^console-awaysigned offnone0––00020$");
        submitSearch(transfer.id());
        browser.waitForText("#result .explanation", "^The payee's bank was offline");
    }

    @Test
    void showsAnEndpointThatAnswers503AsFailingAndCountsItsExpiredPaymentOnce() throws IOException {
        var status = new AtomicInteger(503);
        HttpServer endpoint = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        endpoint.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(status.get(), -1);
            }
        });
        endpoint.start();
        try {
            String url = "http://127.0.0.1:" + endpoint.getAddress().getPort();
            client.putEndpoints("console-failing", EndpointChanges.NONE.withCreditApprovalUrl(url))
                    .join();
            client.createAccount(new NewAccount(3081, "NZD", "console-failing", 0, null))
                    .join();
            watchParticipant("console-failing");

            client.createTransfer(new NewTransfer("failing", 3000, 3081, 1).withTimeout(Duration.ofSeconds(2)))
                    .join();
            browser.waitForText("#participants tbody", "^console-failingfailingpush0––00100$");

            status.set(200);
            browser.waitForText("#participants tbody", "^console-failingavailablepush0––00100$");
        } finally {
            endpoint.stop(0);
        }
    }

    /** Returns once the panel's first sample covers all nodes, so that it counts each later payment. */
    private void watchParticipant(String name) throws IOException {
        signIn();
        browser.findElement("#participant-filter").sendKeys(name);
        browser.waitForText("#participants", "the last ([4-9]|\\d\\d) s.*" + name);
    }

    @Test
    void separatesTheCellsOfATableOnAPhone() throws IOException {
        client.putParticipant("console-narrow", null).join();
        client.putCap("console-narrow", "EUR", 963_753).join();
        browser.setViewportWidth(390);
        signIn();
        browser.waitForText("#caps tbody", "console-narrow");
        browser.waitForText("#participants tbody", "console-narrow");

        var gapPixels = (Number) browser.executeScript("""
                const measureText = (cell) => {
                  const range = new Range();
                  range.selectNodeContents(cell);
                  return range.getBoundingClientRect();
                };
                return Math.min(...[...document.querySelectorAll("td + td, th + th")]
                  .map((cell) => measureText(cell).left - measureText(cell.previousSibling).right));""");

        assertThat(gapPixels.doubleValue()).isGreaterThanOrEqualTo(10);
        assertThat(browser.executeScript("return document.documentElement.scrollWidth <= innerWidth"))
                .isEqualTo(true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cap", "participant"})
    void keepsTheErrorOfAPanelWhenItsFilterChanges(String subject) throws IOException {
        signIn();
        replaceResponses("/", "if (path.endsWith('/%ss')) throw new Error('injected failure')".formatted(subject));
        browser.waitForText("#%ss".formatted(subject), "^injected failure$");

        // One script, so that no refresh restores the error before it is read.
        Object text = browser.executeScript("""
                document.querySelector("#%1$s-filter").dispatchEvent(new Event("input"));
                return document.querySelector("#%1$ss").textContent;""".formatted(subject));

        assertThat(text).isEqualTo("injected failure");
    }

    @Test
    void showsThePositionsOfAClosedWindow() throws IOException {
        client.putParticipant("console-window").join();
        client.createAccount(new NewAccount(3095, "BND", "console-window", 1_000, null))
                .join();
        client.createAccount(new NewAccount(3096, "BND", 0)).join();
        // Other tests share the cluster, and their payments could fill the table.
        client.closeWindow(
                        client.listWindows(1, null).join().windows().getFirst().id())
                .join();
        Transfer transfer = client.createTransfer(new NewTransfer("window", 3095, 3096, 250))
                .join();
        int id = transfer.window();
        client.closeWindow(id).join();
        signIn();

        browser.waitForText("#windows tbody", "^%dopen.*––%dclosed".formatted(id + 1, id));
        browser.findElement("#windows button").sendKeys(Keys.ENTER);
        browser.waitForText(
                "#window-positions",
                "Window %d: 2 of 2.*console-windowBND 2.50BND 0.00BND −2.50BND 0.0010".formatted(id));
        submitSearch(transfer.id());
        browser.waitForText("#result dl", "Window" + id);
    }

    @Test
    void showsTheHeadroomOfACappedBank() throws IOException {
        client.putParticipant("console-capped", null).join();
        client.putCap("console-capped", "EUR", 10_000).join();
        client.bookSettlement("console-capped", "payout", "EUR", null, -9_500).join();
        signIn();
        browser.findElement("#cap-filter").sendKeys("Console-c");
        browser.waitForText("#caps tbody", "^console-cappedEUR 100.00EUR 95.00EUR 0.00EUR 5.00$");
        browser.waitForText("#caps .badge.warning", "EUR 5.00");
    }

    @Test
    void showsTransferStepsAndKeepsMarkupAsText() throws IOException {
        String key = "<b>a&b</b> #1";
        Transfer transfer = client.createTransfer(new NewTransfer(key, 3000, 3001, 5, null, "<i>rent</i>")
                        .withMetadata(Map.of("<u>flat</u>", "<s>4</s>")))
                .join();
        signIn();

        submitSearch(" " + transfer.id() + "\u00a0");
        for (Transfer.Step step : transfer.steps()) {
            String time = formatTime(step.time());
            browser.waitForText("#result tbody", step.name() + step.site() + step.epoch() + time);
        }

        submitSearch("3000 unused-key");
        browser.waitForText("#result", "not_found");
        submitSearch("order-1");
        browser.waitForText("#result", "No transfer has this key.*omits recalls");
        submitSearch(" 3000  " + key + " ");
        browser.waitForText("#result dl", Pattern.quote(key) + "Reference<i>rent</i>");
        browser.waitForText("#result", "<u>flat</u><s>4</s>");
    }

    @Test
    void findsAKeyWithoutItsAccount() throws IOException {
        Transfer numeric = client.createTransfer(new NewTransfer("20270109", 3000, 3001, 5))
                .join();
        Transfer ambiguous =
                client.createTransfer(new NewTransfer("3001", 3000, 3001, 5)).join();
        for (int payer = 3100; payer < 3125; payer++) {
            client.createAccount(new NewAccount(payer, "NZD", 0)).join();
            client.createTransfer(new NewTransfer("a&b #2", payer, 3001, 5)).join();
        }
        signIn();

        submitSearch("20270109");
        browser.waitForText("#result", "One transfer has this key.*" + numeric.id());

        submitSearch("3001");
        browser.waitForText("#result", "Account 3001");
        browser.findElement("#result .search-as-key").sendKeys(Keys.ENTER);
        browser.waitForText("#result .key-search", ambiguous.id());

        submitSearch(" a&b #2 ");
        browser.waitForText("#result", "More transfers may have this key");
        browser.findElement("#result .next-page").sendKeys(Keys.ENTER);
        browser.waitForText("#result", "25 transfers have this key");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027 invoice 7", "3001 invoice 8"})
    void findsAKeyThatStartsWithANumber(String key) throws IOException {
        Transfer transfer =
                client.createTransfer(new NewTransfer(key, 3000, 3001, 5)).join();
        signIn();

        submitSearch(key);

        browser.waitForText("#result", "One transfer has this key.*" + transfer.id());
    }

    @Test
    void saysThatPaymentsHaveStoppedWhileThreeSitesAreDown() throws Exception {
        signIn();

        cluster.getFaults().pauseNodes(List.of("s1", "s2", "s3"));
        try {
            browser.waitForText("#health .badge.error", "payments have stopped");
            browser.waitForText("#health", "reaches 2 of 5 sites.*stopped everywhere");
        } finally {
            cluster.getFaults().resumeNodes(List.of("s1", "s2", "s3"));
        }

        browser.waitForText("#health", "Healthy");
    }

    @Test
    void findsAGroupAndLinksItsLegs() throws IOException {
        var legs = List.of(new NewTransferGroup.Leg(3000, 3001, 5), new NewTransferGroup.Leg(3000, 3999, 6));
        TransferGroup group =
                client.createTransferGroup(new NewTransferGroup("group", legs)).join();
        signIn();

        submitSearch(group.id());
        browser.waitForText("#result .explanation", "Leg 1 failed. The payee's account did not exist");
        browser.findElement("#result tbody .link").sendKeys(Keys.ENTER);
        browser.waitForText("#result dl", "Group" + group.id());
    }

    @Test
    void findsAnAccountWithItsHoldsEntriesAndRefunds() throws IOException {
        client.createAccount(new NewAccount(3010, "ISK", 12_500)).join();
        client.createAccount(new NewAccount(3011, "ISK", 0)).join();
        for (int index = 0; index < 10; index++) {
            client.createTransfer(new NewTransfer("paid-" + index, 3010, 3011, 100))
                    .join();
        }
        String paymentId = client.getTransferByKey(3010, "paid-0").join().id();
        Transfer refund = client.createRefund(paymentId, "refund", 100).join();
        client.createTransfer(new NewTransfer("excessive", 3010, 3011, 99_000)).join();
        Transfer hold = client.createHold(new NewTransfer("hold", 3010, 3011, 600).withTimeout(Duration.ofHours(1)))
                .join();
        signIn();

        submitSearch(" 3010 ");
        browser.waitForText("#result dl", "AvailableISK 11,000ReservedISK 600");
        browser.waitForText("#result .holds", hold.id() + "30103011ISK 600" + formatTime(hold.deadline()));
        browser.waitForText("#result .entries", "Payment receivedISK 100.*Show more");
        browser.findElement("#result .entries .next-page").sendKeys(Keys.ENTER);
        browser.waitForText("#result .entries", "Payment received.*Opening balanceISK 12,500");
        browser.findElement("#result .holds .link").sendKeys(Keys.ENTER);
        browser.waitForText("#result .explanation", "reserved until the payee accepts");

        submitSearch(refund.id());
        browser.waitForText("#result dl", "Refund of" + paymentId);
        submitSearch("3010 excessive");
        browser.waitForText("#result .explanation", "balance was too low. No money was paid");
        client.rejectHold(hold.id()).join();
    }

    @Test
    void formatsAmountsWithTheMinorUnitOfTheirCurrency() throws IOException {
        signIn();

        Object amounts = browser.executeScript("""
                return import("/console/format.js").then(({formatAmount}) =>
                  [[12500, "EUR"], [12500, "JPY"], [12500, "IQD"], [12500, "ZZZ"], [-5, "EUR"], [2 ** 53 - 1, "EUR"]]
                    .map(([amount, currency]) => formatAmount(amount, currency)).join("; "))""");

        assertThat(amounts)
                .isEqualTo("EUR 125.00; JPY 12,500; IQD 12.500; ZZZ 12,500 minor units; EUR \u22120.05; "
                        + "EUR 90,071,992,547,409.91");
    }

    /** The counter stops at 2 s, the outage is detected at 4 s, and the counter catches up at 6 s. Every transfer takes 1 to 3 s. */
    @Test
    void plotsNoFalseRateAroundAnOutageAndNoInterpolatedQuantile() {
        Object samples = browser.executeScript("""
                return import("/console/history.js").then(({SampleHistory}) => {
                  const history = new SampleHistory();
                  for (const [second, count] of [0, 10, 20, 20, null, 20, 60, 70, 80].entries()) {
                    const timeMillis = 1000 * second;
                    const status = {shards: [{id: 0, completed: count}]};
                    const latency = {bounds_ms: [1000, 3000], bucket_counts: {s1n1: [0, count, 0]}};
                    count === null ? history.addOutage(timeMillis) : history.addReading({timeMillis, status, latency});
                  }
                  const {p99, labels} = history.samples.at(-1);
                  return [history.samples.map((sample) => sample.completed ?? "?"), p99, labels.p99].join(" ");
                })""");

        assertThat(samples).isEqualTo("10,?,?,?,?,?,10 1000 1,000\u20133,000");
    }

    @Test
    void plotsNoTrafficAcrossTheTimeInWhichTheTabWasHidden() {
        Object samples = browser.executeScript("""
                return import("/console/history.js").then(({SampleHistory}) => {
                  const history = new SampleHistory();
                  for (const [second, count] of [[0, 0], [1, 0], [31, 3000], [32, 3000]]) {
                    const latency = {bounds_ms: [], bucket_counts: {}};
                    history.addReading({timeMillis: 1000 * second, status: {shards: [{id: 0, completed: count}]}, latency});
                  }
                  return history.samples.map((sample) => sample.completed ?? "?").join();
                })""");

        assertThat(samples).isEqualTo("0,?,0");
    }

    @Test
    void showsShardsWithoutAnOwnerAsAnOutageAlthoughThreeSitesAreConnected() throws IOException {
        signIn();

        replaceResponses(
                "/v1/status", "body.nodes[0].reachable = false; for (const shard of body.shards) shard.lease = false");

        browser.waitForText("#health .badge.error", "Unavailable: \\d+ shards have no owner");
    }

    @Test
    void showsLossesWhoseAmountsCancelInTheAuditAndTheHeader() throws IOException {
        signIn();

        replaceResponses("/v1/audit", """
                body.losses = {count: 2, transfers: [{id: "1-2-3", missing: "debit", payee: 3001, currency: "NZD", amount: 5}]}""");
        browser.findElement("#deep-audit").sendKeys(Keys.ENTER);

        browser.waitForText("#deep-audit-result", "2 unresolved losses.*1-2-3debit3001NZD 0.05");
        browser.waitForText("#health .badge.error", "2 unresolved losses");
    }

    @Test
    void findsAKeyAfterItsPayeeAndMarksWhatIsUnknownOrPartial() throws IOException {
        var legs = List.of(new NewTransferGroup.Leg(3000, 3001, 5), new NewTransferGroup.Leg(3000, 3001, 6));
        TransferGroup group =
                client.createTransferGroup(new NewTransferGroup("split", legs)).join();
        Transfer transfer = client.createTransfer(new NewTransfer("for-payee", 3000, 3001, 5))
                .join();
        signIn();
        replaceResponses("/v1/transfers/", "body.refunded_amount = null");

        submitSearch("3001 for-payee");
        browser.waitForText(
                "#result", "One transfer has this key.*" + transfer.id() + ".*Refundedunknown.*Read at .* UTC");
        submitSearch(group.legs().getFirst().id());
        browser.waitForText("#result dl", "Amount of this legNZD 0.05");
    }

    /** Runs {@code statements} on the {@code body} of each later response whose path starts with {@code pathPrefix}. */
    private void replaceResponses(String pathPrefix, String statements) {
        browser.executeScript("""
                const originalFetch = window.fetch;
                window.fetch = async (path, options) => {
                  const response = await originalFetch(path, options);
                  if (!response.ok || !path.startsWith("%s")) return response;
                  const body = await response.json();
                  %s;
                  return Response.json(body);
                };""".formatted(pathPrefix, statements));
    }

    @Test
    void showsUnknownFiguresWhileItsNodeIsCutOff() throws Exception {
        signIn();
        browser.waitForText("#plots", "\\d completed");

        cluster.getFaults().partitionNodes(List.of("s5"));
        try {
            browser.waitForText("#health", "No quorum");
            browser.waitForText("#participants", "^This node has no quorum[^0-9]*$");
            browser.waitForText("#plots", "\u2013 completed.*\u2013 p99.*\u2013 total");
            browser.waitForText(".site.s1", "Owned shards\u2013In flight\u2013");
            browser.waitForText("#node-links", "s1n1s2n1s3n1s4n1$");
            browser.waitForText("#incidents .no_quorum", "s5n1ongoing");
        } finally {
            cluster.getFaults().healNetwork();
        }

        browser.waitForText("#plots", "\\d completed");
        browser.waitForText("#incidents .no_quorum", "ended after");
        browser.waitForText("#node-links", "^$");
    }

    @Test
    void linksToOtherNodesWhileItsNodeHangs() throws Exception {
        signIn();
        browser.waitForText("#health", "Healthy");

        cluster.getFaults().pauseNodes(List.of("s5"));
        try {
            browser.waitForText("#health", "stale");
            browser.waitForText(".site.s5 .badge", "unknown");
            browser.waitForText(".site.s5", "Owned shards\u2013In flight\u2013");
            browser.waitForText("#plots", "\u2013 completed");
            browser.findElement("#node-links a").click();
            signIn("s1n1");
            browser.waitForText(".site.s5 .badge", "unreachable");
        } finally {
            cluster.getFaults().resumeNodes(List.of("s5"));
        }

        browser.waitForText("#health", "Healthy");
    }

    @Test
    void showsAFeeSweepWithoutAPayer() throws IOException {
        Transfer sweep = client.sweepFees("NZD", 3001, "sweep").join();
        signIn();

        submitSearch(sweep.id());

        browser.waitForText("#result .summary", "completedfee_sweep");
        browser.waitForText("#result dl", "\u2013 \u2192 3001");
        browser.waitForText("#result tbody", "collect_fees");
    }

    @Test
    void followsTrafficAndTakeover() throws Exception {
        signIn();
        try (var executor = Executors.newSingleThreadScheduledExecutor()) {
            var _ = executor.scheduleWithFixedDelay(
                    () -> client.createTransfer(
                                    new NewTransfer(UUID.randomUUID().toString(), 3000, 3001, 1))
                            .join(),
                    0,
                    50,
                    TimeUnit.MILLISECONDS);
            browser.waitForText("#plots", "[1-9]\\d* completed");
            browser.waitForText("#plots", "\\d p99");
        }
        browser.waitForText("#health", "Healthy");
        browser.waitForText(".site.s2 .shards", "epoch \\d");

        cluster.getFaults().killNodes(List.of("s2"));

        browser.waitForText(".site.s2", "unreachable.*Owned shards0");
        browser.openPage(consoleUrl.toString());
        browser.waitForText("#incidents", "Takeover seen by s5n1ended after [^U]* UTC to [^U]* UTC[^U]*s2 → s\\d");
        browser.waitForText("#incidents", "Unreachable: s2n1ongoing");
        browser.waitForText("#health", "1 of 5 nodes unreachable");

        // A crash loses the changes since the last save.
        Path unfinishedSave = cluster.getDirectory().resolve("s5n1/data/incidents.tmp");
        Duration settlingTime = IncidentFile.SAVE_INTERVAL.multipliedBy(2);
        await().atMost(Duration.ofMinutes(1)).during(settlingTime).until(() -> !Files.exists(unfinishedSave));
        cluster.getFaults().killNodes(List.of("s5"));
        browser.waitForText("#health", "stale");
        browser.waitForText("#node-links", "s1n1");

        cluster.startNodes();
        browser.waitForText("#incidents", "Restarted: s5n1.*Unreachable: s2n1end not seen");
        browser.waitForText("#incidents", "Restarted: s5n1.*s2 → s\\d");
    }

    private static String formatTime(String time) {
        return time.replace("T", " ").replace("Z", " UTC");
    }

    private void submitSearch(String query) {
        browser.findElement("#query").clear();
        browser.findElement("#query").sendKeys(query, Keys.ENTER);
    }

    private void signIn() throws IOException {
        signIn("s5n1");
    }

    private void signIn(String expectedNode) throws IOException {
        browser.findElement("#token").sendKeys(cluster.readClusterFile().getOperatorToken(), Keys.ENTER);
        browser.waitForText("#health", "as seen by " + expectedNode);
    }
}
