package dev.tern.core.access;

import dev.tern.api.spi.Answer;
import java.util.HashMap;
import java.util.Map;

/**
 * What each player has on one loop: the bytes of all that it has in hand, and the numbers that it
 * has brought to copies. A host or a copy refuses everyone once it holds too much, so one player
 * must not be able to bring it there.
 */
public final class SubjectQuotas {
  static final Answer USED_UP =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "this subject has too many calls and watches open; let some end first");

  static final Answer TOO_MANY_NUMBERS =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "this subject has used too many clients or sockets in the last 20 minutes; keep one open");

  /** A single-instance actor keeps every outcome from the client's floor up, in its header. */
  static final int MOST_ABOVE_FLOOR = 512;

  static final Answer FLOOR_TOO_LOW =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "this client has too many updates of the actor open; let the oldest end first");

  private static final long MOST_BYTES = 4 << 20;
  private static final int CALL_OVERHEAD_BYTES = 2048;

  private final Map<String, Long> bytesOf = new HashMap<>();

  final ClientNumbers numbers = new ClientNumbers();
  final EntryBans bans = new EntryBans();

  /** Returns the weight to give back once the call is answered, or 0 if there is no room. */
  int take(String subject, int weightBytes) {
    int weight = CALL_OVERHEAD_BYTES + weightBytes;
    if (bytesOf.getOrDefault(subject, 0L) + weight > MOST_BYTES) {
      return 0;
    }
    bytesOf.merge(subject, (long) weight, Long::sum);
    return weight;
  }

  void giveBack(String subject, int weight) {
    bytesOf.computeIfPresent(subject, (_, bytes) -> bytes == weight ? null : bytes - weight);
  }

  /** Whether an answer only says that its own subject asks too much at once. */
  public static boolean isRefusal(Answer answer) {
    return answer.equals(USED_UP)
        || answer.equals(TOO_MANY_NUMBERS)
        || answer.equals(FLOOR_TOO_LOW);
  }
}
