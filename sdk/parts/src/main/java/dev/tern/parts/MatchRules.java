package dev.tern.parts;

import dev.tern.api.Letter;
import java.time.Duration;
import java.util.List;

/**
 * What a game tells its {@link Matchmaker}s, as a service. Each method is part of an update, and so
 * must give the same on every node.
 */
public interface MatchRules {
  /** How many players a match of this queue has, from 2 to 100. */
  int size(String queue);

  /** The letter that begins a match, under a key that was minted for it. */
  Letter begin(String queue, String match, List<String> players);

  /** How far apart the skills in his match may lie, for a player who has waited so long. */
  default long tolerance(String queue, Duration waited) {
    return 100 + 25 * waited.toSeconds();
  }

  /** After this a ticket is dropped. */
  default Duration patience(String queue) {
    return Duration.ofMinutes(2);
  }
}
