package dev.tern.bench.actors;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Presence;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.util.LinkedHashMap;
import java.util.Map;

/** Where real players are present. It counts each session's comings and goings, its turns. */
@Actor(Instances.SINGLE)
public class BenchRoom {
  /** The turns of a session that has come, or gone, twice in a row. */
  public static final int OUT_OF_TURN = -1;

  private final Map<Integer, Integer> turns = new LinkedHashMap<>();

  public static boolean isPresent(int turns) {
    return turns % 2 == 1;
  }

  @Query
  @Presence(joined = "arrive", left = "depart")
  public int attend(String player, int session) {
    return turns.getOrDefault(session, 0);
  }

  @Internal
  @Update
  public void arrive(String player, int session) {
    turn(session, false);
  }

  @Internal
  @Update
  public void depart(String player, int session) {
    turn(session, true);
  }

  private void turn(int session, boolean wasPresent) {
    int before = turns.getOrDefault(session, 0);
    boolean inTurn = before != OUT_OF_TURN && isPresent(before) == wasPresent;
    turns.put(session, inTurn ? before + 1 : OUT_OF_TURN);
  }
}
