package dev.tern.cli.bench;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** More keys for each node's configuration file. */
final class NodeSettings {
  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting for every node, such as store.memory_mib=512. May be repeated.")
  Map<String, String> given = new LinkedHashMap<>();

  // Shows what a user gets who tunes nothing; its effect alone was not measured. Off, since it
  // refuses the settings and JVM flags that experiments need. Turn it on for figures that will be
  // published. See journal/one-machine.md.
  @Option(
      names = "--defaults",
      description =
          "Tune nothing to the workload, and allow only memory, loops, roles and groups to be set.")
  boolean defaults;

  /** A value is a number or a truth value if it reads as one, and otherwise text. */
  Map<String, Object> typed() {
    Map<String, Object> typed = new TreeMap<>();
    given.forEach((key, text) -> typed.put(key, value(text)));
    return typed;
  }

  private static Object value(String text) {
    if (text.matches("-?[0-9]{1,18}")) {
      return Long.parseLong(text);
    }
    return text.matches("true|false") ? Boolean.parseBoolean(text) : text;
  }
}
