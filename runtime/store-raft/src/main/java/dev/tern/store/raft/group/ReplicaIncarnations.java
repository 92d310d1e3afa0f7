package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.store.raft.group.guard.GroupMembers;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which replica has each address. A machine that is taken for dead may still run when another takes
 * its place, so each replica numbers itself, and only the highest number heard at an address is
 * heeded. The guard has a new one heard by every member, which shuts the old one out of every
 * majority. Members forget the numbers when they restart, so one that finds an address taken by a
 * replica which it had no part in admitting passes the guard anew. Use it on the loop.
 */
final class ReplicaIncarnations {
  record Occupant(Address address, long number) {
    boolean precedes(Occupant other) {
      return address.equals(other.address) && number < other.number;
    }

    static Occupant read(Input in) {
      return new Occupant(Address.read(in), in.readLong());
    }

    void write(Output out) {
      address.write(out);
      out.writeLong(number);
    }
  }

  /**
   * What a message says of the occupants.
   *
   * @param sender the sender's own number
   * @param known others that it has heard of, so that a member which restarts learns of them again
   * @param admittedBy the numbers of those on whose answers it passed the guard, its own included,
   *     and its predecessor's if it went by that one's {@link RunRecord}; none until it has. Its
   *     {@link #origin} comes first.
   * @param homebound whether the members that it knows are all in its own region
   * @param cold see {@link ColdStart}
   */
  record Stamp(
      long sender, List<Occupant> known, List<Long> admittedBy, boolean homebound, boolean cold) {
    /** Of a node that has no replica, or is too old to number it. It is always heeded. */
    static final Stamp NONE = new Stamp(0, List.of(), List.of(), false, true);

    /** The first of the runs that led to the sender by their records, as far as it has said. */
    long line() {
      return admittedBy.isEmpty() ? sender : admittedBy.getFirst();
    }

    static Stamp read(Input in) {
      return new Stamp(
          in.readLong(),
          in.readList(Occupant::read),
          in.readList(Input::readLong),
          in.readBoolean(),
          in.readBoolean());
    }

    void write(Output out) {
      out.writeLong(sender).writeList(known, Occupant::write);
      out.writeList(admittedBy, ReplicaIncarnations::writeNumber)
          .writeBoolean(homebound)
          .writeBoolean(cold);
    }
  }

  /** How many starts in a row may end unadmitted, and leave the record before them usable. */
  private static final int MAX_STARTS = 64;

  private static final int RANDOM_BITS = 20;
  private static final int MAX_ADDRESSES = 64;

  private final Address self;
  private final Loop loop;
  private final Map<Address, Long> highest = new LinkedHashMap<>();

  /** At each address, the replica that this one has dealt with under its own present number. */
  private final Map<Address, Stamp> met = new HashMap<>();

  /** At each address, the numbers that this replica, as a member, saw succeeded, newest first. */
  private final Map<Address, List<Long>> predecessors = new HashMap<>();

  /** What replicas handed to this one as they stopped. */
  private final Map<Address, RunRecord> records = new HashMap<>();

  private long changes;
  private List<Long> admittedBy = List.of();
  private List<Long> origin = List.of();
  private boolean homebound;
  private long own;

  ReplicaIncarnations(Address self, Loop loop) {
    this.self = self;
    this.loop = loop;
    own = numberAfter(loop.wallMs()); // The clock only saves the round trip of being outnumbered.
  }

  private long numberAfter(long count) {
    return (count + 1) << RANDOM_BITS | loop.random().nextInt(1 << RANDOM_BITS);
  }

  static void writeNumber(long number, Output out) {
    out.writeLong(number);
  }

  long own() {
    return own;
  }

  /**
   * Notes that this replica has passed the guard, on the answers of these.
   *
   * @param last the record that it went by, if any
   */
  void admitted(Collection<Occupant> by, @Nullable RunRecord last, boolean atHome) {
    List<Long> now = Stream.concat(Stream.of(own), by.stream().map(Occupant::number)).toList();
    origin = last == null ? now : last.origin();
    admittedBy =
        last == null
            ? now
            : Stream.of(origin, now, List.of(last.number()))
                .flatMap(List::stream)
                .distinct()
                .toList();
    homebound = atHome;
    changes++;
  }

  /**
   * The last run here that was admitted with no record, and then those who admitted it. Each run
   * since holds all that the one before it did, so a member may have missed any number of them.
   */
  List<Long> origin() {
    return origin;
  }

  /** The newest replica heard of at each other address. */
  List<Occupant> known() {
    return highest.entrySet().stream().map(it -> new Occupant(it.getKey(), it.getValue())).toList();
  }

  /** Rises whenever {@link #known} or {@link #origin} changes. */
  long changes() {
    return changes;
  }

  void hold(Address of, RunRecord record) {
    if (highest.getOrDefault(of, 0L) == record.number()) {
      records.put(of, record);
    }
  }

  /** For the newest replica at an address. */
  RunWitnesses.Testimony testimonyFor(Address asker) {
    List<Long> earlier = predecessors.getOrDefault(asker, List.of());
    RunRecord held = records.get(asker);
    return new RunWitnesses.Testimony(
        earlier, held != null && earlier.contains(held.number()) ? held : null);
  }

  boolean isHomebound() {
    return homebound;
  }

  /** Notes that this replica's disk names members of its own region alone. */
  void stayHome() {
    homebound = true;
  }

  /** Notes that this replica's history takes in the group's spread to other regions. */
  void leaveHome() {
    homebound = false;
  }

  /** Takes a new number, under which it has yet to pass the guard. */
  void startOver() {
    renumber(own);
  }

  Stamp stamp(RaftEnvelope.Kind kind, boolean cold) {
    boolean tells =
        kind == RaftEnvelope.Kind.ANSWER
            || kind == RaftEnvelope.Kind.REPLACED
            || (kind == RaftEnvelope.Kind.QUESTION && admittedBy.isEmpty());
    return new Stamp(own, tells ? known() : List.of(), admittedBy, homebound, cold);
  }

  /**
   * Notes the numbers in a message. If one is higher at this very address, or the sender was
   * admitted unknown to this replica, that takes a higher number, and must have every member hear
   * it before it takes part again.
   *
   * @return whether it has taken a new number
   */
  boolean hear(RaftEnvelope message, Supplier<GroupMembers> roster) {
    long before = own;
    note(message.sender(), message.stamp().sender());
    message.stamp().known().forEach(it -> note(it.address(), it.number()));
    if (highest.getOrDefault(message.sender(), -1L) == message.stamp().sender()) {
      meet(message.sender(), message.stamp(), roster);
    }
    return own != before;
  }

  /**
   * A replica that was admitted unknown to this one may lack what this one's partner at the same
   * address has confirmed with the others, who may still heed that partner.
   */
  private void meet(Address address, Stamp stamp, Supplier<GroupMembers> roster) {
    Stamp partner = met.getOrDefault(address, stamp);
    // Only members are asked by every guard, and only they count towards a majority.
    if (partner.sender() != stamp.sender()
        && roster.get().everyone().containsAll(List.of(self, address))) {
      if (stamp.admittedBy().isEmpty()) {
        return;
      }
      if (Collections.disjoint(
          stamp.admittedBy(), List.of(own, partner.sender(), partner.line()))) {
        renumber(own);
      }
    }
    met.put(address, stamp);
  }

  private void renumber(long above) {
    own = numberAfter(above >> RANDOM_BITS);
    admittedBy = List.of();
    homebound = false;
    met.clear();
    predecessors.clear();
  }

  private void note(Address address, long number) {
    if (address.equals(self)) {
      if (number > own) {
        renumber(number);
      }
    } else if (number > highest.getOrDefault(address, 0L)) {
      Long before = highest.put(address, number);
      changes++;
      // Until it is admitted, this replica may not have heard of those that came between the two.
      if (before != null && !admittedBy.isEmpty()) {
        predecessors.put(address, prepend(before, predecessors.getOrDefault(address, List.of())));
      }
      if (highest.size() > MAX_ADDRESSES) {
        highest.values().remove(Collections.min(highest.values()));
        met.keySet().retainAll(highest.keySet());
        predecessors.keySet().retainAll(highest.keySet());
        records.keySet().retainAll(highest.keySet());
      }
    }
  }

  /** Puts a number at the head of a list of starts, and drops the oldest if that is full. */
  static List<Long> prepend(long number, List<Long> earlier) {
    return Stream.concat(Stream.of(number), earlier.stream()).limit(MAX_STARTS).toList();
  }

  boolean isReplaced(Address sender, Stamp stamp) {
    return stamp.sender() != 0 && stamp.sender() < highest.getOrDefault(sender, 0L);
  }
}
