package dev.tern.bench.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;

/** One sort of call. */
public record Op(
    String name,
    Kind kind,
    Action action,
    Target target,
    double ratePerS,
    double remoteShare,
    LogNormal requestBytes,
    LogNormal replyBytes,
    int cpuUs,
    double deadlineMs,
    List<Then> then) {

  /** What a call does to its actor. */
  public enum Action {
    READ,
    READ_CONFIRMED,
    UPDATE,
    CLAIM;

    public boolean writes() {
      return this == UPDATE || this == CLAIM;
    }
  }

  /** Calls that the actor makes in its turn. */
  public record Then(String op, int count) {}

  /** The ways to pick an actor. */
  public enum Choice {
    OWN,
    ANY,
    STORED,
    ROSTER,
    HOT
  }

  /**
   * How a call picks its actor.
   *
   * @param hotName empty unless the choice is a hot actor
   */
  public record Target(Choice choice, String hotName) {
    private static final String HOT_PREFIX = "hot:";

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Target parse(String text) {
      if (text.startsWith(HOT_PREFIX)) {
        return new Target(Choice.HOT, text.substring(HOT_PREFIX.length()));
      }
      return new Target(
          switch (text) {
            case "own" -> Choice.OWN;
            case "any" -> Choice.ANY;
            case "stored" -> Choice.STORED;
            case "roster" -> Choice.ROSTER;
            default ->
                throw new IllegalArgumentException(
                    "\"" + text + "\" is no target; use own, any, stored, roster or hot:NAME");
          },
          "");
    }
  }
}
