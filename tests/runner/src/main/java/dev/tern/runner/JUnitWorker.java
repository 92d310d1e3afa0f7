package dev.tern.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectUniqueId;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * Runs each {@code Class}, {@code Class#method} or {@code Class#2/3} (the second of three parts)
 * that it reads on standard input, and ends its output for each with a line of counts. One JVM thus
 * serves many classes, and warms up once.
 */
public final class JUnitWorker {
  private static final int STACK_TRACE_LINES = 40;

  /** For planted bugs, where one failure is the answer. It skips the class's cleaning up. */
  private static final boolean END_AT_FIRST_FAILURE = Boolean.getBoolean("tern.endAtFirstFailure");

  private JUnitWorker() {}

  public static void main(String[] args) {
    // A test may replace System.out.
    PrintStream out = System.out;
    try {
      new BufferedReader(new InputStreamReader(System.in, UTF_8))
          .lines()
          .forEach(name -> report(run(name, out), out));
    } catch (RuntimeException | Error failure) {
      failure.printStackTrace(out);
      System.exit(1);
    }
    // A test may have left threads running.
    System.exit(0);
  }

  private static TestExecutionSummary run(String name, PrintStream out) {
    var listener =
        new SummaryGeneratingListener() {
          @Override
          public void executionFinished(TestIdentifier test, TestExecutionResult result) {
            super.executionFinished(test, result);
            if (END_AT_FIRST_FAILURE && result.getStatus() == TestExecutionResult.Status.FAILED) {
              report(getSummary(), out);
              System.exit(1);
            }
          }
        };
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request().selectors(select(name)).build(), listener);
    return listener.getSummary();
  }

  private static List<? extends DiscoverySelector> select(String name) {
    String[] parts = name.split("#", 2);
    Class<?> type = selectClass(parts[0]).getJavaClass();
    if (parts.length == 1) {
      return List.of(selectClass(type));
    }
    if (parts[1].contains("/")) {
      String[] numbers = parts[1].split("/", 2);
      return part(type, Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
    }
    // JUnit's own selector by name would need the types of the parameters.
    return Arrays.stream(type.getDeclaredMethods())
        .filter(method -> method.getName().equals(parts[1]))
        .map(method -> selectMethod(type, method))
        .toList();
  }

  /** Deals out the class's methods, in an order that every JVM agrees on. Parts count from 1. */
  private static List<? extends DiscoverySelector> part(Class<?> type, int part, int parts) {
    TestPlan plan =
        LauncherFactory.create()
            .discover(
                LauncherDiscoveryRequestBuilder.request().selectors(selectClass(type)).build());
    List<String> methods =
        plan.getRoots().stream()
            .flatMap(engine -> plan.getDescendants(engine).stream())
            .filter(test -> plan.getChildren(test).isEmpty())
            .map(TestIdentifier::getUniqueId)
            .sorted()
            .toList();
    return IntStream.iterate(part - 1, i -> i < methods.size(), i -> i + parts)
        .mapToObj(i -> selectUniqueId(methods.get(i)))
        .toList();
  }

  private static void report(TestExecutionSummary summary, PrintStream out) {
    summary.printFailuresTo(new PrintWriter(out, true, UTF_8), STACK_TRACE_LINES);
    long skipped =
        summary.getTestsSkippedCount()
            + summary.getTestsAbortedCount()
            + summary.getContainersAbortedCount();
    // A skipped class or template has no tests to count if they are made as it runs.
    skipped = Math.max(skipped, summary.getContainersSkippedCount());
    out.println(
        "\nJUnitWorker: %d passed, %d failed, %d skipped"
            .formatted(summary.getTestsSucceededCount(), summary.getTotalFailureCount(), skipped));
  }
}
