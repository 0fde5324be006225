package io.rangeview.admin.service;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.bidi.browsingcontext.BrowsingContext;
import org.openqa.selenium.bidi.module.LogInspector;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.firefox.FirefoxDriver;
import org.openqa.selenium.firefox.FirefoxOptions;
import org.openqa.selenium.firefox.GeckoDriverService;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.remote.RemoteWebDriver;
import org.openqa.selenium.support.ui.WebDriverWait;

/** Headless Chromium, or Firefox with {@code -Dbrowser=firefox}. Its WebDriver must be on the path, so nothing is downloaded. */
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final RemoteWebDriver driver =
            "firefox".equals(System.getProperty("browser")) ? startFirefox() : startChromium();
    private final List<String> scriptErrors = new CopyOnWriteArrayList<>();

    Browser() {
        new LogInspector(driver).onJavaScriptException(entry -> scriptErrors.add(entry.getText()));
    }

    void openPage(String url, int width) {
        new BrowsingContext(driver, driver.getWindowHandle()).setViewport(width, 1100);
        driver.get(url);
    }

    /** Returns the page's visible text, once it contains {@code expectedText}. */
    String waitForText(String expectedText) {
        return new WebDriverWait(driver, TIMEOUT, POLL_INTERVAL)
                .withMessage(() -> "expected '" + expectedText + "' in: " + getVisibleText())
                .until(_ -> {
                    String text = getVisibleText();
                    return text.contains(expectedText) ? text : null;
                });
    }

    WebElement findElement(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    int countElements(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    Actions createActions() {
        return new Actions(driver, Duration.ZERO);
    }

    Object evaluateExpression(String expression) {
        return driver.executeScript("return " + expression);
    }

    List<String> getScriptErrors() {
        return scriptErrors;
    }

    @Override
    public void close() {
        driver.quit();
    }

    private String getVisibleText() {
        return (String) evaluateExpression("document.body.innerText");
    }

    private static RemoteWebDriver startChromium() {
        ChromeOptions options = new ChromeOptions()
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-component-update",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        options.setAcceptInsecureCerts(true);
        options.enableBiDi();
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox"); // Chromium does not start as root otherwise.
        }
        return new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findExecutable("chromedriver"))
                        .build(),
                options);
    }

    private static RemoteWebDriver startFirefox() {
        FirefoxOptions options = new FirefoxOptions().addArguments("-headless");
        options.setAcceptInsecureCerts(true);
        options.enableBiDi();
        return new FirefoxDriver(
                new GeckoDriverService.Builder()
                        .usingDriverExecutable(findExecutable("geckodriver"))
                        .build(),
                options);
    }

    /** Outside CI, skips the test if {@code name} is not on the path. */
    private static File findExecutable(String name) {
        Optional<File> file = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(entry -> new File(entry, name))
                .filter(File::canExecute)
                .findFirst();
        assumeTrue(file.isPresent() || System.getenv("CI") != null, name + " is not installed");
        return file.orElseThrow(() -> new AssertionError(name + " is not installed"));
    }
}
