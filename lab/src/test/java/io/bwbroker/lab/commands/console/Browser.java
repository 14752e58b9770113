package io.bwbroker.lab.commands.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.InvalidElementStateException;
import org.openqa.selenium.NoAlertPresentException;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.UnexpectedAlertBehaviour;
import org.openqa.selenium.UnhandledAlertException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. Elements are named by CSS selector, and every step waits until it can succeed. */
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final ChromeDriver driver;

    /** Skips the calling test if there is no browser. */
    Browser() {
        Optional<File> browserFile = findExecutable("chromium", "chromium-browser", "google-chrome");
        Optional<File> driverFile = findExecutable("chromedriver");
        assumeTrue(browserFile.isPresent() && driverFile.isPresent(), "chromium and chromedriver must be on PATH");
        ChromeOptions options = new ChromeOptions()
                .setBinary(browserFile.get())
                .addArguments(
                        "--headless",
                        "--window-size=1500,1100",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-dev-shm-usage",
                        "--disable-background-networking",
                        "--disable-component-update");
        options.setUnhandledPromptBehaviour(UnexpectedAlertBehaviour.IGNORE);
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driverFile.get())
                        .withTimeout(TIMEOUT)
                        .build(),
                options);
    }

    void click(String selector) throws InterruptedException {
        deliverClick(() -> findEnabledElement(selector), WebElement::click);
    }

    /** Sends the event directly, since the centre of a curve's bounding box is not on the curve. */
    void clickShape(String selector) throws InterruptedException {
        retryUntilSuccess(
                () -> driver.executeScript("arguments[0].dispatchEvent(new Event('click'))", findElement(selector)));
    }

    void typeText(String selector, String text) throws InterruptedException {
        retryUntilSuccess(() -> {
            findElement(selector).clear();
            findElement(selector).sendKeys(text);
        });
    }

    /** Sets a date field or a selection, whose keys depend on the locale. */
    void setValue(String selector, String value) throws InterruptedException {
        retryUntilSuccess(() -> driver.executeScript("""
                arguments[0].value = arguments[1];
                for (const type of ['input', 'change']) arguments[0].dispatchEvent(new Event(type, {bubbles: true}));
                """, findEnabledElement(selector), value));
    }

    void focus(String selector) throws InterruptedException {
        retryUntilSuccess(() -> driver.executeScript("arguments[0].focus()", findElement(selector)));
    }

    /** Returns by how much the page is wider than a viewport of {@code widthPixels}. */
    long measureOverflowPixels(int widthPixels) {
        return measureOverflowPixels(widthPixels, "html");
    }

    /** Returns by how much the content of {@code selector} is wider than that element, in a viewport of {@code widthPixels}. */
    long measureOverflowPixels(int widthPixels, String selector) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", widthPixels, "height", 800, "deviceScaleFactor", 1, "mobile", false));
        long overflowPixels = (Long) driver.executeScript(
                "return arguments[0].scrollWidth - arguments[0].clientWidth", findElement(selector));
        driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        return overflowPixels;
    }

    /** Clicks twice at one position, slowly enough for the first click to get its answer. */
    void doubleClick(String selector) throws InterruptedException {
        deliverClick(
                () -> findEnabledElement(selector),
                element -> new Actions(driver)
                        .moveToElement(element)
                        .click()
                        .pause(Duration.ofMillis(400))
                        .click()
                        .perform());
    }

    /** Presses the mouse button on {@code selector}, and releases it after a poll has changed {@code updatedSelector}. */
    void clickAcrossUpdate(String selector, String updatedSelector) throws InterruptedException {
        retryUntilSuccess(
                () -> new Actions(driver).clickAndHold(findElement(selector)).perform());
        String oldText = getText(updatedSelector);
        retryUntilSuccess(() -> assertThat(getText(updatedSelector)).isNotEqualTo(oldText));
        new Actions(driver).release().perform();
    }

    /** Returns the text of the dialog. */
    String acceptDialog() throws InterruptedException {
        retryUntilSuccess(() -> driver.switchTo().alert());
        Alert dialog = driver.switchTo().alert();
        String text = dialog.getText();
        dialog.accept();
        return text;
    }

    /** Returns the text of the dialog, and leaves it open. */
    String readDialog() throws InterruptedException {
        retryUntilSuccess(() -> driver.switchTo().alert());
        return driver.switchTo().alert().getText();
    }

    /** Returns the result of the script {@code body}, as text. */
    String runScript(String body) {
        return String.valueOf(driver.executeScript(body));
    }

    /** Collects every text that {@code selector} shows from now on, for {@link #listRecordedTexts}. */
    void recordTexts(String selector) {
        driver.executeScript("""
                const selector = arguments[0];
                window.recordedTexts = new Set();
                const record = () => recordedTexts.add(document.querySelector(selector)?.textContent ?? '');
                new MutationObserver(record).observe(document.body, {childList: true, subtree: true});
                record();
                """, selector);
    }

    List<String> listRecordedTexts() {
        return List.of(runScript("return [...recordedTexts].join('|')").split("\\|"));
    }

    void clickButton(String containerSelector, String label) throws InterruptedException {
        deliverClick(
                () -> findElement(containerSelector).findElement(By.xpath(".//button[.='" + label + "']")),
                WebElement::click);
    }

    String getText(String selector) {
        return findElement(selector).getText();
    }

    void openUrl(String url) {
        driver.get(url);
    }

    /** Answers the page's calls of {@code url} with {@code statusCode} until the next page load. */
    void mockFailure(String url, int statusCode, String detail) {
        driver.executeScript("""
                const [url, status, detail] = arguments;
                const realFetch = fetch;
                window.fetch = async (target, options) =>
                  target === url ? Response.json({detail}, {status}) : realFetch(target, options);
                """, url, statusCode, detail);
    }

    /** Delays the page's calls of {@code url} whose body contains {@code bodyText}, until {@link #resumeCalls}. */
    void suspendCalls(String url, String bodyText) {
        driver.executeScript("""
                const [url, bodyText] = arguments;
                const realFetch = fetch;
                const resumed = new Promise((resolve) => { window.resumeCalls = resolve; });
                window.fetch = async (target, options) => {
                  if (target !== url || !options.body.includes(bodyText)) return realFetch(target, options);
                  document.body.dataset.call = 'suspended';
                  await resumed;
                  const response = await realFetch(target, options);
                  const body = await response.json();
                  setTimeout(() => { document.body.dataset.call = 'answered'; });
                  return Object.assign(response, {json: async () => body});
                };
                """, url, bodyText);
    }

    void awaitSuspendedCall() throws InterruptedException {
        awaitCount("[data-call=suspended]", 1);
    }

    /** Returns once the page has handled the answer to a suspended call. */
    void resumeCalls() throws InterruptedException {
        driver.executeScript("resumeCalls()");
        awaitCount("[data-call=answered]", 1);
    }

    /** The empty {@code zoneId} restores the machine's time zone. */
    void setTimeZone(String zoneId) {
        driver.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", zoneId));
    }

    /** Signs in with {@code url} in another tab, closes that, and returns to this one. */
    void signInInOtherTab(String url) throws InterruptedException {
        String handle = driver.getWindowHandle();
        driver.switchTo().newWindow(WindowType.TAB).get(url);
        awaitText("#viewer", "customer");
        driver.close();
        driver.switchTo().window(handle);
    }

    /** Shows the text of the next download that the page offers in the element {@code #blob}. */
    void captureNextBlob() {
        driver.executeScript("""
                URL.createObjectURL = (blob) => {
                  blob.text().then((textContent) =>
                    document.body.append(Object.assign(document.createElement('pre'), {id: 'blob', textContent})));
                  return '';
                };
                """);
    }

    /** Applies until the page is loaded again. */
    void advanceClock(Duration offset) {
        driver.executeScript(
                "const readTime = Date.now, offsetMs = arguments[0]; Date.now = () => readTime() + offsetMs;",
                offset.toMillis());
    }

    void reloadPage() {
        driver.navigate().refresh();
    }

    /** Waits until the visible text of {@code selector} contains a match of the regular expression {@code pattern}. */
    void awaitText(String selector, String pattern) throws InterruptedException {
        retryUntilSuccess(() -> assertThat(findElement(selector).getText()).containsPattern("(?s)" + pattern));
    }

    void awaitValue(String selector, String pattern) throws InterruptedException {
        retryUntilSuccess(
                () -> assertThat(findElement(selector).getDomProperty("value")).matches(pattern));
    }

    void awaitCount(String selector, int expectedCount) throws InterruptedException {
        retryUntilSuccess(() -> assertThat(driver.findElements(By.cssSelector(selector)))
                .as(selector)
                .hasSize(expectedCount));
    }

    /** Returns the script errors and CSP violations so far. Failed calls are left out, since the page shows them. */
    List<String> listErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.matches(".*/api/.*Failed to load resource.*"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    /**
     * Repeats {@code click} until the element has received it, and so has it act once. A poll can disable or move the
     * element after the driver has located it, and the driver reports no error then.
     */
    private void deliverClick(Supplier<WebElement> findTarget, Consumer<WebElement> click) throws InterruptedException {
        retryUntilSuccess(() -> {
            WebElement element = findTarget.get();
            driver.executeScript("""
                    window.isClickPending = true;
                    arguments[0].addEventListener('click', () => { isClickPending = false; }, {capture: true, once: true});
                    """, element);
            click.accept(element);
            try {
                assertThat(driver.executeScript("return window.isClickPending"))
                        .as("the click is pending")
                        .isNotEqualTo(true);
            } catch (UnhandledAlertException _) {
                // The click has opened a dialog.
            }
        });
    }

    private WebElement findElement(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    /** A click on a disabled element does nothing, and reports no error. */
    private WebElement findEnabledElement(String selector) {
        WebElement element = findElement(selector);
        assertThat(element.isEnabled()).as("%s is enabled", selector).isTrue();
        return element;
    }

    private static void retryUntilSuccess(Runnable step) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            try {
                step.run();
                return;
            } catch (AssertionError
                    | NoSuchElementException
                    | StaleElementReferenceException
                    | InvalidElementStateException
                    | NoAlertPresentException _) {
                Thread.sleep(100);
            }
        }
        step.run();
    }

    private static Optional<File> findExecutable(String... names) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .flatMap(directory -> Stream.of(names).map(name -> Path.of(directory, name)))
                .filter(Files::isExecutable)
                .map(Path::toFile)
                .findFirst();
    }
}
