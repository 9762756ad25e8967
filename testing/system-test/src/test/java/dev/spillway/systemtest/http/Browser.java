package dev.spillway.systemtest.http;

import static org.awaitility.Awaitility.await;

import com.sun.security.auth.module.UnixSystem;
import dev.spillway.systemtest.LocalCluster;
import java.io.File;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A headless Chromium. Needs {@code chromium} and {@code chromedriver} on the PATH. */
final class Browser extends ChromeDriver {
  Browser() {
    super(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .build(),
        createOptions());
  }

  WebElement awaitElement(String selector) {
    awaitTexts(selector, texts -> !texts.isEmpty());
    return findElement(By.cssSelector(selector));
  }

  void awaitText(String selector, String substring) {
    awaitTexts(selector, texts -> texts.stream().anyMatch(text -> text.contains(substring)));
  }

  void awaitTexts(String selector, Predicate<List<String>> condition) {
    await(selector).atMost(LocalCluster.TIMEOUT).until(() -> readTexts(selector), condition);
  }

  /** One script call, because the page changes its tables every second. */
  List<String> readTexts(String selector) {
    return evaluateTexts(
        "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)", selector);
  }

  /** Starts to record each text that the elements of {@code selector} have, however briefly. */
  void recordTexts(String selector) {
    executeScript(
        """
        window.recordedTexts = new Set();
        new MutationObserver(() => document.querySelectorAll(arguments[0]).forEach(e => recordedTexts.add(e.textContent)))
          .observe(document.body, {subtree: true, childList: true});
        """,
        selector);
  }

  List<String> readRecordedTexts() {
    return evaluateTexts("return [...recordedTexts]");
  }

  private List<String> evaluateTexts(String script, Object... arguments) {
    return ((List<?>) executeScript(script, arguments)).stream().map(String::valueOf).toList();
  }

  private static ChromeOptions createOptions() {
    ChromeOptions options = new ChromeOptions().setBinary(findProgram("chromium"));
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--disable-dev-shm-usage",
        "--window-size=1500,1100");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    return options;
  }

  private static File findProgram(String name) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .map(entry -> new File(entry, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException(name + " is not on the PATH; bin/test installs it"));
  }
}
