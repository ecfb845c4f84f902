package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.model.Json;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium, from the PATH. Elements are named by CSS selectors. */
final class Browser implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    /** The console takes two clicks at one place for a double-click, unless they are this far apart. */
    private static final Duration BETWEEN_CLICKS = Duration.ofMillis(700);

    private final ChromeDriver driver;
    private final Path downloads;
    private Instant lastClick = Instant.EPOCH;
    private Rectangle lastClicked = new Rectangle(0, 0, 0, 0);

    Browser(Path downloads) {
        this.downloads = downloads;
        ChromeOptions options = new ChromeOptions()
                .setBinary(onPath("chromium").orElseThrow())
                .addArguments(
                        "--headless",
                        "--window-size=1500,1000",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--disable-dev-shm-usage")
                .setExperimentalOption("prefs", Map.of("download.default_directory", downloads.toString()));
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        // A local cluster with TLS has an authority of its own.
        options.setAcceptInsecureCerts(true);
        options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, "SEVERE", LogType.PERFORMANCE, "ALL"));
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(onPath("chromedriver").orElseThrow())
                        .build(),
                options);
    }

    static boolean isInstalled() {
        return onPath("chromium").isPresent() && onPath("chromedriver").isPresent();
    }

    /** Loads the page anew, even if only the fragment differs. */
    void open(String url) {
        driver.get("about:blank");
        driver.get(url);
    }

    String address() {
        return driver.getCurrentUrl();
    }

    void awaitTitle(String part) {
        eventually(() -> assertThat(driver.getTitle()).contains(part));
    }

    /** Lays pages out as on a screen of this size. A window cannot be made as narrow as a phone. */
    void resize(int width, int height) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    }

    /** Nothing else runs in the page meanwhile. */
    Object run(String script, Object... arguments) {
        return driver.executeScript(script, arguments);
    }

    /** Runs the statement before each of the page's requests. It has {@code url}, {@code request} and the {@code real} fetch. */
    void intercept(String statement) {
        run("const real = fetch; window.fetch = async (url, request) => {" + statement
                + "; return real(url, request)}");
    }

    void openTab(String url) {
        driver.switchTo().newWindow(WindowType.TAB).get(url);
    }

    void closeTab() {
        driver.close();
        driver.switchTo().window(driver.getWindowHandles().iterator().next());
    }

    void type(String selector, CharSequence keys) {
        eventually(() -> find(selector).sendKeys(keys));
    }

    /** Types wherever the focus is. */
    void press(CharSequence keys) {
        new Actions(driver).sendKeys(keys).perform();
    }

    void click(String selector) {
        eventually(() -> readyForClick(selector).click());
        lastClick = Instant.now();
    }

    /**
     * Clicks twice near the right edge. The page has all the time it needs in between, yet the second click's timestamp
     * is only 450 ms after the first.
     */
    void doubleClick(String selector, Runnable between) {
        eventually(() -> readyForClick(selector));
        int x = lastClicked.x + lastClicked.width - 8;
        int y = lastClicked.y + lastClicked.height / 2;
        long first = System.currentTimeMillis();
        clickAt(x, y, first);
        between.run();
        clickAt(x, y, first + 450);
        lastClick = Instant.now().plusMillis(450);
    }

    private void clickAt(int x, int y, long millis) {
        for (String type : List.of("mousePressed", "mouseReleased")) {
            driver.executeCdpCommand(
                    "Input.dispatchMouseEvent",
                    Map.of("type", type, "x", x, "y", y, "button", "left", "clickCount", 1, "timestamp", millis / 1e3));
        }
    }

    private WebElement readyForClick(String selector) {
        WebElement element = find(selector);
        run("arguments[0].scrollIntoView({block: 'nearest'})", element);
        assertThat(element.isEnabled() && element.isDisplayed())
                .as("%s can be clicked", selector)
                .isTrue();
        Rectangle box = element.getRect();
        assertThat(!isNear(box, lastClicked) || Instant.now().isAfter(lastClick.plus(BETWEEN_CLICKS)))
                .isTrue();
        lastClicked = box;
        return element;
    }

    private static boolean isNear(Rectangle a, Rectangle b) {
        int margin = 12;
        return a.x < b.x + b.width + margin
                && b.x < a.x + a.width + margin
                && a.y < b.y + b.height + margin
                && b.y < a.y + a.height + margin;
    }

    /** Replaces what the field holds. */
    void paste(String selector, String text) {
        eventually(() -> find(selector).sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE));
        driver.executeCdpCommand("Input.insertText", Map.of("text", text));
    }

    String value(String selector) {
        awaitCount(selector, 1);
        return find(selector).getDomProperty("value");
    }

    /** Waits for the message that the browser shows beside a field. */
    void awaitRefusal(String selector, String part) {
        eventually(() ->
                assertThat(find(selector).getDomProperty("validationMessage")).contains(part));
    }

    void enter(String selector, String text) {
        eventually(() -> find(selector).clear());
        find(selector).sendKeys(text, Keys.ENTER);
    }

    /** What can be seen of it. */
    String text(String selector) {
        return find(selector).getText();
    }

    void awaitText(String selector, String... parts) {
        eventually(() -> assertThat(text(selector)).as(selector).contains(parts));
    }

    void awaitExactly(String selector, String text) {
        eventually(() -> assertThat(text(selector)).as(selector).isEqualTo(text));
    }

    void awaitCount(String selector, long count) {
        eventually(() -> assertThat(driver.findElements(By.cssSelector(selector)))
                .as(selector)
                .hasSize((int) count));
    }

    List<String> awaitDownload(String name) throws IOException {
        eventually(() -> assertThat(downloads.resolve(name)).isNotEmptyFile());
        return Files.readAllLines(downloads.resolve(name));
    }

    /** Every HTTP request since the last call. */
    List<URI> requests() {
        return driver.manage().logs().get(LogType.PERFORMANCE).getAll().stream()
                .map(entry -> Json.read(entry.getMessage().getBytes(StandardCharsets.UTF_8), JsonNode.class)
                        .get("message"))
                .filter(message -> message.get("method").asText().equals("Network.requestWillBeSent"))
                .map(message -> message.at("/params/request/url").asText())
                .filter(url -> url.startsWith("http"))
                .map(URI::create)
                .toList();
    }

    /** Script errors, and what the content security policy blocked, since the last call. Error replies are left out. */
    List<String> errors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.contains("Failed to load resource"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private WebElement find(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    private static void eventually(Runnable attempt) {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (true) {
            try {
                attempt.run();
                return;
            } catch (AssertionError | WebDriverException notYet) {
                if (Instant.now().isAfter(deadline)) {
                    throw notYet;
                }
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
        }
    }

    private static Optional<File> onPath(String program) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, program))
                .filter(File::canExecute)
                .findFirst();
    }
}
