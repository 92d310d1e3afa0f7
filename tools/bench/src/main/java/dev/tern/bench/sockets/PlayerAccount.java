package dev.tern.bench.sockets;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.random.RandomGenerator;

/** One player's calls to the sample's {@code Player}, one at a time, and their right answers. */
final class PlayerAccount {
  private static final long STARTING_GOLD = 100;
  private static final double UPDATE_SHARE = 0.45;

  /** Of the updates. A repeat sends the last key again, and must change nothing. */
  private static final double REPEAT_SHARE = 0.02;

  /** What an answer means for its call. */
  enum Reply {
    RIGHT,
    /** Refused or in doubt: the same message is to be sent again. */
    RETRY,
    WRONG
  }

  private final String name;
  private long callId;
  private boolean update;

  /** Both include the update that is open, if any. */
  private long gold = STARTING_GOLD;

  private long version;
  private int lastAmount;

  PlayerAccount(String name) {
    this.name = name;
  }

  void beginAny(RandomGenerator random) {
    callId++;
    update = random.nextDouble() < UPDATE_SHARE;
    if (update && (version == 0 || random.nextDouble() >= REPEAT_SHARE)) {
      lastAmount = 1 + random.nextInt(1000);
      gold += lastAmount;
      version++;
    }
  }

  void beginRead() {
    callId++;
    update = false;
  }

  /** The call that was begun last. An update's key is as long as a UUID, or longer. */
  String message() {
    String call = "{\"id\":" + callId + ",\"op\":\"call\",\"actor\":\"Player\",\"key\":\"" + name;
    if (!update) {
      return call + "\",\"method\":\"gold\",\"args\":[]}";
    }
    String key = Long.toHexString(version * 0x9E3779B97F4A7C15L) + "-update-of-" + name;
    return call
        + ("\",\"method\":\"earn\",\"args\":[" + lastAmount + "]")
        + (",\"idempotencyKey\":\"" + key + "\"}");
  }

  Reply judge(JsonNode answer) {
    if (answer.path("id").asLong(-1) != callId) {
      return Reply.WRONG;
    }
    return switch (answer.path("status").asText()) {
      case "refused", "in_doubt" -> Reply.RETRY;
      case "confirmed" ->
          answer.path("result").asLong(-1) == gold && answer.path("version").asLong(-1) == version
              ? Reply.RIGHT
              : Reply.WRONG;
      default -> Reply.WRONG;
    };
  }

  @Override
  public String toString() {
    return name + " (call " + callId + ", gold " + gold + ", version " + version + ")";
  }
}
