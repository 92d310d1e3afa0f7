package dev.tern.lanternfall;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One night sky, under which players from every region catch lanterns. It is multi-instance, so a
 * player who watches the scores sees their own at once, and the others' a moment later:
 *
 * <pre>{@code
 * Watch board = FestivalRef.of(tern, "midsummer").watching().scores(seen -> draw(seen.result()));
 * }</pre>
 */
@Actor(Instances.MULTI)
public class Festival {
  static final int MAX_PLAYERS = 100;
  static final int MAX_NAME_CHARS = 24;

  private final SortedMap<String, Integer> scores = new TreeMap<>();

  /** Scores a lantern, and returns the player's total. */
  @Update
  public int catchLantern(String player) {
    if (player.isBlank() || player.length() > MAX_NAME_CHARS) {
      throw new Rejected("a name has 1 to " + MAX_NAME_CHARS + " characters");
    }
    if (scores.size() >= MAX_PLAYERS && !scores.containsKey(player)) {
      throw new Rejected("the festival is full");
    }
    return scores.merge(player, 1, Integer::sum);
  }

  /** How many lanterns each player has caught. */
  @Query
  public SortedMap<String, Integer> scores() {
    return scores;
  }
}
