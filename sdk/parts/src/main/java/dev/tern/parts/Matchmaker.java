package dev.tern.parts;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Query;
import dev.tern.api.Recurrence;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One queue, such as that of a mode in a region. Four times a second it groups players of like
 * skill, and begins their matches. It needs no other region.
 */
@Actor(Instances.SINGLE)
public class Matchmaker {
  static final int MOST_TICKETS = 50_000;
  private static final int MOST_NAME_CHARS = 100;

  /** So that a round's letters fit one update. */
  private static final int MOST_PLAYERS_A_ROUND = 1000;

  private static final Duration ROUND = Duration.ofMillis(250);

  /** To set the tick puts off the next round, so a busy queue must not do that for each ticket. */
  private static final Duration TICK_TRUSTED = Duration.ofSeconds(2);

  private static final String TICK = "round";

  record Ticket(String player, int skill, Instant since) {}

  private final transient MatchRules rules;
  private final Map<String, Ticket> tickets = new LinkedHashMap<>();

  /** An operator can put back a state with tickets, and that brings back no tick. */
  private Instant tickTrustedUntil = Instant.EPOCH;

  public Matchmaker(MatchRules rules) {
    this.rules = rules;
  }

  /** A player who is waiting keeps his place, and gets the new skill. */
  @Update
  public void enter(UpdateContext context, String player, int skill) {
    Ticket earlier = tickets.get(player);
    if (player.length() > MOST_NAME_CHARS) {
      throw new Rejected("a player's key may have " + MOST_NAME_CHARS + " characters");
    }
    if (earlier == null && tickets.size() >= MOST_TICKETS) {
      throw new Rejected("the queue is full; try again, or use more queues");
    }
    if (tickets.isEmpty() || !context.now().isBefore(tickTrustedUntil)) {
      context.repeat(TICK, Recurrence.every(ROUND), MatchmakerRef.self().round());
      tickTrustedUntil = context.now().plus(TICK_TRUSTED);
    }
    tickets.put(
        player, new Ticket(player, skill, earlier == null ? context.now() : earlier.since()));
  }

  /** Returns false if he was not waiting, perhaps because his match has just begun. */
  @Update
  public boolean leave(String player) {
    return tickets.remove(player) != null;
  }

  @Query
  public boolean isWaiting(String player) {
    return tickets.containsKey(player);
  }

  @Internal
  @Update
  public void round(UpdateContext context) {
    Instant oldest = context.now().minus(rules.patience(context.key()));
    tickets.values().removeIf(it -> it.since().isBefore(oldest));
    List<List<Ticket>> groups = groups(context);
    // Those who have waited longest come first, if there are too many for a round.
    groups.sort(
        Comparator.comparing(
            it -> it.stream().map(Ticket::since).min(Instant::compareTo).orElseThrow()));
    for (List<Ticket> group :
        groups.subList(0, Math.min(groups.size(), MOST_PLAYERS_A_ROUND / sizeOf(context)))) {
      List<String> players = group.stream().map(Ticket::player).toList();
      players.forEach(tickets::remove);
      context.send(rules.begin(context.key(), context.mintKey(), players));
    }
    if (tickets.isEmpty()) {
      context.cancel(TICK);
    }
  }

  /** Neighbours in skill, each of whom tolerates the others. */
  private List<List<Ticket>> groups(Context context) {
    int size = sizeOf(context);
    List<Ticket> bySkill =
        tickets.values().stream().sorted(Comparator.comparingInt(Ticket::skill)).toList();
    List<List<Ticket>> groups = new ArrayList<>();
    for (int first = 0; first + size <= bySkill.size(); ) {
      List<Ticket> group = bySkill.subList(first, first + size);
      long spread = (long) group.getLast().skill() - group.getFirst().skill();
      if (group.stream()
          .allMatch(
              it ->
                  spread
                      <= rules.tolerance(
                          context.key(), Duration.between(it.since(), context.now())))) {
        groups.add(group);
        first += size;
      } else {
        first++;
      }
    }
    return groups;
  }

  private int sizeOf(Context context) {
    int size = rules.size(context.key());
    if (size < 2 || size > 100) {
      throw new IllegalStateException("a match has 2 to 100 players, and MatchRules gave " + size);
    }
    return size;
  }
}
