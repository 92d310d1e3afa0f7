package dev.tern.lanternfall;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The numbered seats of a tournament, which every region fills at once.
 *
 * <p>Order matters here. Two regions may each give seat 7 away tentatively; the one confirmed first
 * keeps it, and the other is rejected. So show a seat as pending until its verdict comes:
 *
 * <pre>{@code
 * Tentative<Integer> seat = LobbyRef.of(tern, "finals").tentatively().takeSeat("ana", 7).join();
 * seat.verdict().whenComplete((kept, lost) -> redraw());
 * }</pre>
 */
@Actor(Instances.MULTI)
public class Lobby {
  static final int SEATS = 64;

  private final SortedMap<Integer, String> seats = new TreeMap<>();

  /** Gives a player the seat that they chose, from 1 to 64, and returns it. */
  @Update
  public int takeSeat(String player, int seat) {
    if (seat < 1 || seat > SEATS) {
      throw new Rejected("seats are numbered from 1 to " + SEATS);
    }
    if (seats.containsKey(seat)) {
      throw new Rejected("seat " + seat + " is taken by " + seats.get(seat));
    }
    if (seats.containsValue(player)) {
      throw new Rejected(player + " already has a seat");
    }
    seats.put(seat, player);
    return seat;
  }

  /** Gives a player the lowest free seat. The confirmed seat may not be the tentative one. */
  @Update
  public int takeAnySeat(String player) {
    for (int seat = 1; seat <= SEATS; seat++) {
      if (!seats.containsKey(seat)) {
        return takeSeat(player, seat);
      }
    }
    throw new Rejected("the lobby is full");
  }

  /** Frees a player's seat, and returns whether they had one. */
  @Update
  public boolean leave(String player) {
    return seats.values().remove(player);
  }

  /** Who sits where. */
  @Query
  public SortedMap<Integer, String> seats() {
    return seats;
  }
}
