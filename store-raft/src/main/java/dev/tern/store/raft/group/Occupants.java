package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Which replica has each address. A machine that is taken for dead may still run when another takes
 * its place, so each replica numbers itself, and only the highest number heard at an address is
 * heeded. The guard has a new one heard by every member, which shuts the old one out of every
 * majority. Use it on the loop.
 */
final class Occupants {
  record Occupant(Address address, long number) {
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
   */
  record Stamp(long sender, List<Occupant> known) {
    /** Of a node that has no replica, or is too old to number it. It is always heeded. */
    static final Stamp NONE = new Stamp(0, List.of());

    static Stamp read(Input in) {
      return new Stamp(in.readLong(), in.readList(Occupant::read));
    }

    void write(Output out) {
      out.writeLong(sender).writeList(known, Occupant::write);
    }
  }

  private static final int RANDOM_BITS = 20;
  private static final int MAX_ADDRESSES = 64;

  private final Address self;
  private final Loop loop;
  private final Map<Address, Long> highest = new LinkedHashMap<>();
  private long own;

  Occupants(Address self, Loop loop) {
    this.self = self;
    this.loop = loop;
    own = numberAfter(loop.wallMs()); // The clock only saves the round trip of being outnumbered.
  }

  private long numberAfter(long count) {
    return (count + 1) << RANDOM_BITS | loop.random().nextInt(1 << RANDOM_BITS);
  }

  long own() {
    return own;
  }

  Stamp stamp(Envelope.Kind kind) {
    if (kind != Envelope.Kind.ANSWER && kind != Envelope.Kind.REPLACED) {
      return new Stamp(own, List.of());
    }
    return new Stamp(
        own,
        highest.entrySet().stream().map(it -> new Occupant(it.getKey(), it.getValue())).toList());
  }

  /**
   * Notes the numbers in a message. If one is higher at this very address, this replica takes a
   * higher one still, and must have every member hear that before it takes part again.
   *
   * @return whether it has taken a new number
   */
  boolean hear(Envelope message) {
    long before = own;
    note(message.sender(), message.stamp().sender());
    message.stamp().known().forEach(it -> note(it.address(), it.number()));
    return own != before;
  }

  private void note(Address address, long number) {
    if (address.equals(self)) {
      own = number > own ? numberAfter(number >> RANDOM_BITS) : own;
    } else if (number > highest.getOrDefault(address, 0L)) {
      highest.put(address, number);
      if (highest.size() > MAX_ADDRESSES) {
        highest.values().remove(Collections.min(highest.values()));
      }
    }
  }

  boolean isReplaced(Address sender, Stamp stamp) {
    return stamp.sender() != 0 && stamp.sender() < highest.getOrDefault(sender, 0L);
  }
}
