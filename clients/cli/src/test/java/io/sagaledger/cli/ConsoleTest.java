package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
                .allMatch(message -> message.matches(".*/(v1/.*|console/latency) - Failed to load resource.*"));
    }

    @Test
    void showsDataOnlyWithTheOperatorToken() throws IOException {
        assertThat(consoleUrl.toURL().openConnection(Proxy.NO_PROXY).getHeaderField("Content-Security-Policy"))
                .startsWith("default-src 'none'")
                .doesNotContain("unsafe");
        browser.findElement("#token").sendKeys("invalid-token", Keys.ENTER);
        browser.waitForText("#sign-in-error", "not the operator token");
        assertThat(browser.findElement("#dashboard").isDisplayed()).isFalse();

        signIn();
        browser.waitForText("#audit", "Money is conserved.*NZD.*Issued1,000,000");
        browser.findElement("#deep-audit").sendKeys(Keys.ENTER);
        browser.waitForText("#deep-audit-result", "Money is conserved");

        browser.findElement("#sign-out").click();
        browser.waitForText("#audit", "^$");
    }

    @Test
    void showsTransferStepsAndKeepsMarkupAsText() throws IOException {
        String key = "<b>a&b</b> #1";
        Transfer transfer = client.createTransfer(new NewTransfer(key, 3000, 3001, 5, null, "<i>rent</i>"))
                .join();
        signIn();

        browser.findElement("#transfer-id").sendKeys(transfer.id(), Keys.ENTER);
        for (Transfer.Step step : transfer.steps()) {
            browser.waitForText("#transfer tbody", step.name() + step.site() + step.epoch() + step.time());
        }

        browser.findElement("#transfer-payer").sendKeys("3000", Keys.ENTER);
        browser.waitForText("#transfer", "not_found");
        browser.findElement("#transfer-id").clear();
        browser.findElement("#transfer-id").sendKeys(key, Keys.ENTER);
        browser.waitForText("#transfer dl", Pattern.quote(key) + "Reference<i>rent</i>");
    }

    @Test
    void showsAFeeSweepWithoutAPayer() throws IOException {
        Transfer sweep = client.sweepFees("NZD", 3001, "sweep").join();
        signIn();

        browser.findElement("#transfer-id").sendKeys(sweep.id(), Keys.ENTER);

        browser.waitForText("#transfer .summary", "completedfee_sweep");
        browser.waitForText("#transfer dl", "\u2013 \u2192 3001");
        browser.waitForText("#transfer tbody", "collect_fees");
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
        browser.waitForText("#takeover", "complete.*s\\d → s\\d");
        browser.waitForText("#health", "1 of 5 nodes unreachable");

        cluster.getFaults().killNodes(List.of("s5"));
        browser.waitForText("#health", "stale");
    }

    private void signIn() throws IOException {
        browser.findElement("#token").sendKeys(cluster.readClusterFile().getOperatorToken(), Keys.ENTER);
        browser.waitForText("#health", "as seen by s5n1");
    }
}
