package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The suggested alerts, as far as they can be read without Prometheus, and with it if it is here.
 */
final class AlertRules {
  private static final Path FOLDER = Path.of("../..", "deploy", "prometheus").toAbsolutePath();

  private AlertRules() {}

  static List<String> names() throws IOException {
    return find("alert: (\\w+)");
  }

  static List<String> metrics() throws IOException {
    return find("\\b((?:tern|disk)_\\w+)");
  }

  /** Those that the rules group by or quote. */
  static List<String> labels() throws IOException {
    return find("(?:by \\(|on \\(|\\$labels\\.)([\\w, ]*\\w)").stream()
        .flatMap(it -> Stream.of(it.split(", ")))
        .distinct()
        .toList();
  }

  static boolean promtoolIsInstalled() {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(it -> Files.isExecutable(Path.of(it, "promtool")));
  }

  static void assertOwnTestPasses() throws IOException, InterruptedException {
    promtool(FOLDER.resolve("alerts.test.yml"));
  }

  /**
   * Plays one scrape of each node for 20 minutes. The disk is the machine's affair, and is left
   * out.
   */
  static void assertFiring(Path scratch, Map<String, String> scrapes, String... alerts)
      throws IOException, InterruptedException {
    List<Map<String, String>> series = new ArrayList<>();
    scrapes.forEach(
        (node, text) ->
            text.lines()
                .filter(it -> it.startsWith("tern_"))
                .forEach(
                    line -> {
                      int space = line.lastIndexOf(' ');
                      String name =
                          line.substring(0, space)
                              .replace("{", "{job=\"tern\",instance=\"" + node + "\",");
                      series.add(
                          Map.of("series", name, "values", line.substring(space + 1) + "+0x20"));
                    }));
    Map<String, Object> check =
        Map.of(
            "expr", "group by (alertname) (ALERTS{alertstate=\"firing\"})",
            "eval_time", "20m",
            "exp_samples",
                Stream.of(alerts)
                    .map(it -> Map.of("labels", "{alertname=\"" + it + "\"}", "value", 1))
                    .toList());
    Path test = scratch.resolve("scrapes.json");
    new ObjectMapper()
        .writeValue(
            test.toFile(),
            Map.of(
                "rule_files", List.of(FOLDER.resolve("alerts.yml").toString()),
                "tests",
                    List.of(
                        Map.of(
                            "interval",
                            "1m",
                            "input_series",
                            series,
                            "promql_expr_test",
                            List.of(check)))));
    promtool(test);
  }

  private static void promtool(Path test) throws IOException, InterruptedException {
    Process run =
        new ProcessBuilder("promtool", "test", "rules", test.toString())
            .redirectErrorStream(true)
            .start();
    String said = new String(run.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(run.waitFor()).as(said).isZero();
  }

  private static List<String> find(String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(FOLDER.resolve("alerts.yml")))
        .results()
        .map(it -> it.group(1))
        .distinct()
        .toList();
  }
}
