package dev.tern.bench.score;

import java.util.List;

/**
 * How one rule came out.
 *
 * @param summary the worst case and its limit, whether it passed or not
 * @param misses each place where the rule was broken, worst first
 */
public record RuleResult(
    int rule, String title, boolean passed, String summary, List<String> misses) {
  private static final int MOST_MISSES = 40;

  public static RuleResult of(int rule, String title, String summary, List<String> misses) {
    return new RuleResult(
        rule, title, misses.isEmpty(), summary, misses.stream().limit(MOST_MISSES).toList());
  }
}
