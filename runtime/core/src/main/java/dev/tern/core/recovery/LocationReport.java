package dev.tern.core.recovery;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;

/** What one region knows of where an actor is. */
public record LocationReport(ActorId actor, Kind kind, Location location) {
  /** Ordinals are on the wire. */
  public enum Kind {
    /** A copy, and where it takes its sequencer to be. */
    COPY,
    POINTER,
    /** The region still has the actor's state, but has given it up to the location. */
    MOVING,
    RESIDENT
  }

  /** Reads the start of a stored actor or pointer. */
  public static LocationReport ofHome(Store.Entry stored) {
    OwnershipHeader header =
        OwnershipHeader.read(new Input(StoredState.load(stored.value()).header()));
    Kind kind =
        switch (header.standing()) {
          case POINTER -> Kind.POINTER;
          case MOVING -> Kind.MOVING;
          case RESIDENT -> Kind.RESIDENT;
        };
    return new LocationReport(StoreKeys.actorOf(stored.key()), kind, header.location());
  }

  public boolean holdsState() {
    return kind == Kind.MOVING || kind == Kind.RESIDENT;
  }

  static LocationReport read(Input in) {
    return new LocationReport(ActorId.read(in), in.readEnum(Kind.values()), Location.read(in));
  }

  void write(Output out) {
    actor.write(out);
    location.write(out.writeByte(kind.ordinal()));
  }
}
