package dev.tern.server.guard;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Ends the process when a thread dies that it cannot serve without. A dead node is replaced in
 * seconds; one that lingers without a loop is not.
 */
final class DeadThreadExit {
  static final int EXIT_CODE = 5;

  /** How the names of those threads begin. Nothing starts another in the place of one. */
  private static final List<String> VITAL =
      List.of("tern-loop-", "tern-accept", "tern-watchdog", "tern-heap", "tern-postgres-");

  private static final byte[] LAST_WORDS =
      "The node ends, because a thread that it needs has died. This is a bug: ".getBytes(US_ASCII);

  private DeadThreadExit() {}

  /** Whatever ended the thread may have broken the log too, so last words do not go through it. */
  static void died(Thread thread, Throwable cause) {
    for (String name : VITAL) {
      if (thread.getName().startsWith(name)) {
        exit(thread, cause);
      }
    }
    LoggerFactory.getLogger(DeadThreadExit.class).error("{} died", thread.getName(), cause);
  }

  private static void exit(Thread thread, Throwable cause) {
    try {
      System.err.write(LAST_WORDS, 0, LAST_WORDS.length);
      System.err.println(thread.getName());
      cause.printStackTrace();
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
