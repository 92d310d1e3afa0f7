package dev.tern.server.guard;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** Rejects updates in many ways, after a change or before any. */
@Actor(Instances.MULTI)
public class Cloakroom {
  private static final Remover REMOVER = List::removeFirst;
  private static final AtomicInteger DRAWS = new AtomicInteger();

  private Map<Integer, String> pegs = new LinkedHashMap<>();
  private List<Integer> queue = new ArrayList<>();
  private char[] sign = {'a', 'b'};
  private byte[] ballast = {};
  private int visits;

  private interface Remover {
    Integer remove(List<Integer> from);
  }

  public record Ticket(int peg, String guest) {}

  /** Changes the state as it is encoded. */
  public record Greedy(List<Integer> all) {
    @Override
    public List<Integer> all() {
      all.add(0);
      return all;
    }
  }

  @Update
  public void open(int ballastBytes) {
    ballast = Arrays.copyOf(ballast, ballastBytes);
    queue.addAll(List.of(2, 1));
    pegs.put(1, "ana");
  }

  @Update
  public void hang(int peg, List<String> guests) {
    Ticket ticket = new Ticket(peg, guests.getFirst());
    requireFree(ticket);
    for (Map.Entry<Integer, String> each : pegs.entrySet()) {
      if (each.getValue().equals(ticket.guest())) {
        throw new Rejected(ticket + " has a peg");
      }
    }
    pegs.put(
        Optional.of(peg).filter(it -> it < 10).orElseThrow(() -> new Rejected("no such peg")),
        ticket.guest());
  }

  /** Comes out differently each time that it is run, though its result does not show it. */
  @Update
  public void draw() {
    visits = DRAWS.incrementAndGet();
  }

  @Update
  public void leave(int peg) {
    if (peg == 1 || !pegs.containsKey(peg)) {
      throw new Rejected("peg " + peg + " cannot be freed, of " + pegs.size());
    }
    pegs.remove(peg);
  }

  @Update
  public void orderByAccess() {
    pegs = AccessOrder.copyOf(pegs);
  }

  /** Has the object encoded anew. */
  @Update
  public void nothing() {}

  @Update
  public void tellVisits() {
    throw new Rejected(visits + " visits");
  }

  @Update
  public void changeAndReject(String how) {
    switch (how) {
      case "field" -> visits++;
      case "array" -> sign[0]++;
      case "helper" -> visit();
      case "map" -> pegs.put(5, "bo");
      case "view" -> pegs.keySet().remove(1);
      case "entry" -> pegs.entrySet().iterator().next().setValue("bo");
      case "sort" -> Collections.sort(queue);
      case "arraycopy" -> System.arraycopy(sign, 1, sign, 0, 1);
      case "getChars" -> "xy".getChars(0, 2, sign, 0);
      case "interface" -> REMOVER.remove(queue);
      case "supplier" ->
          throw new Rejected("" + nobody().orElseThrow(() -> new Rejected("visit " + visit())));
      case "reference" -> throw new Rejected("" + nobody().orElseGet(queue::removeFirst));
      case "unbound" -> throw new Rejected("" + Optional.of(queue).map(List::removeFirst));
      case "callback" -> throw new Rejected(String.valueOf(new Nosy()));
      case "finally" -> {
        try {
          throw new Rejected(how);
        } finally {
          visits++;
        }
      }
      default -> throw new IllegalArgumentException(how);
    }
    throw new Rejected(how);
  }

  @Query
  public List<Ticket> first() {
    return List.of(new Ticket(queue.getFirst(), pegs.getOrDefault(1, "")));
  }

  @Query
  public String changeAndShow(String how) {
    try {
      Optional.of(this).get().changeAndReject(how);
    } catch (Rejected _) {
      // It always is.
    }
    return pegs + " " + queue + sign[0] + visits;
  }

  @Query
  public Greedy lend() {
    return new Greedy(queue);
  }

  private int visit() {
    return ++visits;
  }

  private static Optional<Integer> nobody() {
    return Optional.empty();
  }

  private void requireFree(Ticket ticket) {
    if (pegs.containsKey(ticket.peg())) {
      throw new Rejected("peg " + ticket.peg() + " is taken by " + pegs.get(ticket.peg()));
    }
  }

  private static final class AccessOrder {
    static Map<Integer, String> copyOf(Map<Integer, String> map) {
      Map<Integer, String> copy = new LinkedHashMap<>(16, 0.75f, true);
      copy.putAll(map);
      return copy;
    }
  }

  private final class Nosy {
    @Override
    public String toString() {
      return "visit " + visit();
    }
  }
}
