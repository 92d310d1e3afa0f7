package dev.tern.testkit.junit;

/** What an update must not depend on, out of the compiler's sight. */
final class Elsewhere {
  private static long count;

  private Elsewhere() {}

  static long clock() {
    return System.currentTimeMillis();
  }

  static long count() {
    return ++count;
  }

  static boolean counted() {
    return count > 0;
  }

  static void reset() {
    count = 0;
  }
}
