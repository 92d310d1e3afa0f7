package dev.tern.core.data;

import dev.tern.core.schema.DroppedInCalls;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How many actors still hold what a build drops.
 *
 * @param actors how many were looked at
 * @param holders by each name that any of them holds, as in {@code Player.gold}
 */
public record DropCount(long actors, Map<String, Long> holders) {
  public static final DropCount NONE = new DropCount(0, Map.of());

  private static final String IN_CALL = "a call with ";

  /** A name as {@link #holders} has it, if a stored call needs it. An actor may count twice. */
  static String inCall(String name) {
    return IN_CALL + name;
  }

  public DropCount plus(DropCount more) {
    Map<String, Long> sums = new TreeMap<>(holders);
    more.holders.forEach((name, count) -> sums.merge(name, count, Long::sum));
    return new DropCount(actors + more.actors, sums);
  }

  /** Why the build must not serve, with each way out, or nothing if it may. */
  public String objection() {
    return holders.isEmpty()
        ? ""
        : holders.entrySet().stream()
            .map(it -> objectionTo(it.getKey(), it.getValue()))
            .collect(Collectors.joining("", "The build would lose stored values:", ""));
  }

  private static String objectionOfCalls(String name) {
    int dot = name.lastIndexOf('.');
    return "\n- It drops %s, which a task, a letter or a reminder still needs. Keep it until those have ended. To give them up, mark %s @Dropped(%s\"%s\")."
        .formatted(
            name,
            name.substring(0, dot),
            name.endsWith(DroppedInCalls.METHOD) ? "" : "discarded = ",
            name.substring(dot + 1));
  }

  private static String objectionTo(String name, long count) {
    if (name.startsWith(IN_CALL)) {
      return objectionOfCalls(name.substring(IN_CALL.length()));
    }
    int dot = name.lastIndexOf('.');
    return "\n- It drops %s, which %d %s. Move that first, as by @MigratedFrom and 'tern migrate'. To give it up, mark %s @Dropped(discarded = \"%s\")."
        .formatted(
            name,
            count,
            count == 1 ? "actor still holds" : "actors still hold",
            name.substring(0, dot),
            name.substring(dot + 1));
  }
}
