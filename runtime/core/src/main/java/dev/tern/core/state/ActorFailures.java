package dev.tern.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.Rejected;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.RunStopped;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where one host notes the bugs of its actors: it logs them, counts them, and words what a caller
 * may know of them. Any thread may use it, since a hot actor is ordered beside its loop.
 */
public final class ActorFailures {
  /** Stands for a method where a constructor, a codec or an {@code @OnLoad} hook failed. */
  public static final String LOADING = "(load)";

  private static final int MAX_REASON_CHARS = 1000;
  private static final Logger LOG = LoggerFactory.getLogger(ActorFailures.class);
  private static final long QUIET_MS = 60_000;
  private static final int MAX_LINES_A_MINUTE = 100;

  /**
   * How often one method has failed since the host started.
   *
   * @param stopped whether these runs were stopped, as opposed to having thrown
   * @param reference of the latest failure, by which its log line is found
   */
  public record Count(
      String type, String method, boolean stopped, long runs, long lastAtMs, String reference) {}

  private final LongSupplier clockMs;
  private final Map<List<Object>, Count> counts = new HashMap<>();

  /** When each line was last written. */
  private final Map<String, Long> logged = new HashMap<>();

  public ActorFailures(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /**
   * Notes a failure, and returns a reason for the caller. That holds nothing of the exception, and
   * is the same on every host.
   *
   * @param counted false for a run that repeats or only foresees the one that decides
   */
  public synchronized String report(
      String type, String method, String key, Throwable thrown, boolean counted) {
    long nowMs = clockMs.getAsLong();
    boolean stopped = thrown instanceof RunStopped;
    String name = type + "." + method;
    // Not from the stack or the message, which can differ between hosts.
    String reference = "bug-%08x".formatted((name + thrown.getClass().getName()).hashCode());
    if (counted) {
      counts.compute(
          List.of(type, method, stopped),
          (_, it) ->
              new Count(type, method, stopped, it == null ? 1 : it.runs + 1, nowMs, reference));
    }
    StackTraceElement[] stack = thrown.getStackTrace();
    if (mayLog(reference + (stack.length == 0 ? "" : stack[0]), nowMs)) {
      LOG.error(
          "{} of '{}' {} ({}). Its like is logged once a minute.",
          name,
          key.replaceAll("\\p{Cntrl}", "?"),
          stopped ? "was stopped" : "threw",
          reference,
          thrown);
    }
    return stopped
        ? String.valueOf(thrown.getMessage())
        : "the actor's code failed; the node's log has it as " + reference;
  }

  /** Logs something amiss with a type, unless its like has been logged of late. */
  public synchronized void warn(String type, String trouble, String line) {
    if (mayLog(type + trouble, clockMs.getAsLong())) {
      LOG.warn("{}", line);
    }
  }

  public synchronized List<Count> counts() {
    return List.copyOf(counts.values());
  }

  private boolean mayLog(String line, long nowMs) {
    if (logged.get(line) instanceof Long atMs && Math.abs(nowMs - atMs) < QUIET_MS) {
      return false;
    }
    logged.values().removeIf(atMs -> Math.abs(nowMs - atMs) >= QUIET_MS);
    return logged.size() < MAX_LINES_A_MINUTE && logged.put(line, nowMs) == null;
  }

  /** What a caller is told when an actor's code declines on purpose. */
  public static Answer.Rejected rejection(Rejected thrown) {
    String reason = String.valueOf(thrown.getMessage());
    String cut = reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS));
    // As a wire or a disk would give it back, so that a repeat is told the same.
    return new Answer.Rejected(new String(cut.getBytes(UTF_8), UTF_8), false);
  }
}
