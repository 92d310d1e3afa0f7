package dev.tern.server.sight;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A stretch of time in which something may have held calls up.
 *
 * @param detail which loop, or how much; it may be empty
 * @param endMs on the machine's monotonic clock, which its processes share and which never steps
 */
public record Stall(Cause cause, String detail, long endMs, long lengthMs) {
  private static final Pattern LINE = Pattern.compile("Stalls up to uptime (-?\\d+) ms: ([^\"]*)");
  private static final Pattern ITEM =
      Pattern.compile("([a-z ]+?)(?: \\(([^)]*)\\))? for (\\d+) ms until (-?\\d+) ms ago");

  /** Where two stalls cover the same time, the earlier of these is the likelier cause of both. */
  public enum Cause {
    COLLECTION("collection pause", true),
    /** A thread that only sleeps overslept, and no collection accounts for it. */
    MACHINE("process not running", true),
    SYNC("slow sync", true),
    LOOP("lagging loop", true),
    SHARD_MOVES("shard moves", false),
    COLD_READS("cold reads", false),
    STEAL("stolen cpu", false),
    MEMORY_PRESSURE("memory pressure", false),
    CPU_PRESSURE("cpu pressure", false),
    IO_PRESSURE("io pressure", false);

    private final String label;
    private final boolean timed;

    Cause(String label, boolean timed) {
      this.label = label;
      this.timed = timed;
    }

    public String label() {
      return label;
    }

    /** Whether its start and end are measured. The others are conditions of a whole second. */
    public boolean timed() {
      return timed;
    }
  }

  /** One line for a log, which {@link #parse} reads. */
  public static String describe(List<Stall> stalls, long nowMs) {
    return "Stalls up to uptime "
        + nowMs
        + " ms: "
        + stalls.stream().map(it -> it.describe(nowMs)).collect(Collectors.joining("; "));
  }

  private String describe(long nowMs) {
    return cause.label
        + (detail.isEmpty() ? "" : " (" + detail + ")")
        + (" for " + lengthMs + " ms until " + (nowMs - endMs) + " ms ago");
  }

  /** The stalls that a line of a log names, in either format. Most lines name none. */
  public static List<Stall> parse(String logLine) {
    List<Stall> stalls = new ArrayList<>();
    Matcher line = LINE.matcher(logLine);
    if (line.find()) {
      for (String text : line.group(2).split("; ", -1)) {
        Matcher item = ITEM.matcher(text);
        if (item.matches()) {
          long endMs = Long.parseLong(line.group(1)) - Long.parseLong(item.group(4));
          String detail = item.group(2) == null ? "" : item.group(2);
          Arrays.stream(Cause.values())
              .filter(it -> it.label.equals(item.group(1)))
              .forEach(
                  it -> stalls.add(new Stall(it, detail, endMs, Long.parseLong(item.group(3)))));
        }
      }
    }
    return stalls;
  }
}
