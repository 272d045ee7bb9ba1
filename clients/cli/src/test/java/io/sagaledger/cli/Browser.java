package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium from the PATH. Elements are named by CSS selectors. */
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final ChromeDriver driver;

    /** Skips the calling test if Chromium is missing, except in CI. */
    Browser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(Executables.findExecutable("chromium"))
                .addArguments(
                        "--headless",
                        "--window-size=1440,1100",
                        "--disable-gpu",
                        "--disable-dev-shm-usage",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--no-proxy-server",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        // A test cluster with TLS has its own authority.
        options.setAcceptInsecureCerts(true);
        if (System.getProperty("user.name").equals("root")) {
            // Chromium does not start as root with its sandbox.
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(Executables.findExecutable("chromedriver"))
                        .build(),
                options);
    }

    void openPage(String url) {
        driver.get(url);
    }

    /** A window cannot be as narrow as a phone, so this emulates the viewport. */
    void setViewportWidth(int widthPixels) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", widthPixels, "height", 844, "deviceScaleFactor", 1, "mobile", false));
    }

    WebElement findElement(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    /** Reads the text in one script, because the page replaces its elements at each refresh. */
    void waitForText(String selector, String expectedPattern) {
        await().atMost(TIMEOUT).untilAsserted(() -> {
            Object text = driver.executeScript("return document.querySelector(arguments[0])?.textContent", selector);
            assertThat((String) text).as(selector).containsPattern(expectedPattern);
        });
    }

    /** Returns the result of {@code script}, after awaiting it if it is a promise. */
    Object executeScript(String script) {
        return driver.executeScript(script);
    }

    /** Returns the page's errors and warnings since the last call. */
    List<String> takeLogMessages() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }
}
