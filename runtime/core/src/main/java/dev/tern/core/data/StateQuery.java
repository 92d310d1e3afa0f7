package dev.tern.core.data;

import dev.tern.api.View;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import org.jspecify.annotations.Nullable;

/** A query that every type has, and that the runtime answers. */
public record StateQuery(ActorType<?> type, int id) implements ActorMethod {
  /**
   * From the room for a state, to an {@link ActorRow}. With no room, that has no state. An actor
   * that needs more is listed for the change feed, and given as unsettled.
   */
  public static final int GET = 16;

  /** From a {@link ScanRange} to a {@link ShardRows}. The actor's key only names the shard. */
  public static final int SCAN = 17;

  /** The values of added fields, which a client needs to load a state as its host would. */
  public static final int ADDED_FIELDS = 18;

  /** From {@link LogRead}s to {@link ChangedRows}. The actor's key only names the shard. */
  public static final int CHANGES = 20;

  /** Saves the actor anew if it has a field to migrate. That is harmless to repeat. */
  public static final int MIGRATE = 21;

  /** The latest schema. It is refused until every host of every region runs that. */
  public static final int SETTLED_SCHEMA = 22;

  /** Deletes the actor, and saves it without its earlier states and its unkeyed results. */
  public static final int ERASE = 23;

  /**
   * Has each region drop what it can of an erased actor, and tell its {@link ActorRemains}. Each
   * keeps the argument, which is an {@link Erasure}. With none, they only look for the actor.
   */
  public static final int REMAINS = 24;

  /**
   * To the actor's {@link dev.tern.core.state.VersionGaps}. The argument is a query's method and
   * arguments, and whoever may watch that may ask.
   */
  public static final int GAPS = 25;

  /** Null unless the id is one of the above. A method of the type's own comes first. */
  public static @Nullable StateQuery of(@Nullable ActorType<?> type, int id) {
    return ((id >= GET && id <= ADDED_FIELDS) || (id >= CHANGES && id <= GAPS))
            && type != null
            && type.method(id) == null
        ? new StateQuery(type, id)
        : null;
  }

  /** Asks for the {@link #GAPS} of the actor that this query is of. */
  public static Request gapsFor(Request query) {
    Output asked = new Output().writeInt(query.method().id()).writeBytes(query.arguments());
    return new StateQuery(query.method().type(), GAPS).request(query.key(), asked.toBytes());
  }

  static byte[] room(int bytes) {
    return new Output().writeInt(bytes).toBytes();
  }

  /** Given the arguments of a {@link #GET}. */
  public static int roomIn(byte[] arguments) {
    return arguments.length == Integer.BYTES ? new Input(arguments).readInt() : 0;
  }

  /** If not, a shard answers it. */
  public boolean isOfOneActor() {
    return id == GET || id == MIGRATE || id == ERASE || id == GAPS;
  }

  Request request(String key, byte[] arguments) {
    return Request.of(this, key, arguments).withView(View.LATEST);
  }

  @Override
  public String name() {
    return switch (id) {
      case GET -> "(get)";
      case SCAN -> "(scan)";
      case CHANGES -> "(changes)";
      case GAPS -> "(gaps)";
      case MIGRATE -> "(migrate)";
      case SETTLED_SCHEMA -> "(schema)";
      case ERASE, REMAINS -> "(erase)";
      default -> "(added fields)";
    };
  }

  @Override
  public Kind kind() {
    return Kind.QUERY;
  }
}
