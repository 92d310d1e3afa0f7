package dev.tern.bench.explain;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Why a run's calls were late, as far as the bench can tell.
 *
 * @param controls one for each region that had a control
 * @param causes of the late calls of all missed windows together
 * @param windows those with the most late calls first
 */
public record Explanation(List<Control> controls, List<Share> causes, List<Window> windows) {
  private static final int CAUSES_SHOWN = 5;

  /** The control of one region, in the 10 s windows of the steady phases. */
  public record Control(
      String region, int windows, List<String> missed, double p50Ms, double p99Ms) {}

  /**
   * One missed window.
   *
   * @param causes each late call is in one of them
   * @param meanwhile conditions that the late calls overlapped, whatever their cause
   * @param controlOnTimePct in the worst 10 s of the window, or null if there was no control
   */
  public record Window(
      int rule,
      String what,
      double metPct,
      long lateCalls,
      List<Share> causes,
      List<Share> meanwhile,
      @Nullable Double controlOnTimePct,
      boolean controlMissed) {
    @Override
    public String toString() {
      String during = describe(meanwhile);
      return String.format(
          Locale.ROOT,
          "%s, %.1f%%: %s%s; %s",
          what,
          metPct,
          describe(causes),
          during.isEmpty() ? "" : "; during " + during,
          control());
    }

    private String control() {
      return controlOnTimePct == null
          ? "no control"
          : String.format(
              Locale.ROOT,
              "the control %s (%.1f%%)",
              controlMissed ? "missed too" : "passed",
              controlOnTimePct);
    }
  }

  /**
   * A part of some late calls.
   *
   * @param where the nodes or loops, the one with most of those calls first
   */
  public record Share(String cause, double pct, List<String> where) {
    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%.0f%% %s", pct, cause)
          + (where.isEmpty() ? "" : " (" + String.join(", ", where) + ")");
    }
  }

  /** The larger shares, in words. */
  public static String describe(List<Share> shares) {
    return shares.stream()
        .filter(it -> it.pct() >= 1)
        .limit(CAUSES_SHOWN)
        .map(Share::toString)
        .collect(Collectors.joining(", "));
  }
}
