package dev.tern.cli.acceptance;

import java.util.List;

/**
 * What a probe log answered, through either entrance.
 *
 * @param length the result of an append
 * @param entries the result of a read
 * @param detail the reason, or the receipt of a tentative update
 */
record Reply(Status status, int length, List<String> entries, String detail) {
  enum Status {
    CONFIRMED,
    TENTATIVE,
    REJECTED,
    REFUSED,
    IN_DOUBT,
    INVALID,
    /** The connection broke, or nothing came. */
    UNANSWERED
  }

  static Reply of(Status status, String detail) {
    return new Reply(status, 0, List.of(), detail);
  }

  boolean is(Status other) {
    return status == other;
  }

  boolean served() {
    return is(Status.CONFIRMED) || is(Status.TENTATIVE);
  }

  boolean inDoubt() {
    return is(Status.IN_DOUBT) || is(Status.UNANSWERED);
  }
}
