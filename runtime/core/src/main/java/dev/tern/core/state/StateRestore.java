package dev.tern.core.state;

import dev.tern.api.Invalid;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer.Flaw;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.Limits;
import dev.tern.core.data.ActorRow;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The update by which an operator gives an actor an earlier state, as a new version. Its argument
 * is a delta from the present state, so a state may be larger than an argument.
 */
public record StateRestore(ActorType<?> type) implements ActorMethod {
  private static final int METHOD = 19;

  /**
   * The trades of the actor that forbid its restore, since their other actors would keep their
   * parts. Ordinals are on the wire.
   */
  public enum RefusedTrades {
    /** Those whose records show them to be later than the state. */
    LATER,
    /** Also those whose records have expired. That is for a state which is over a week old. */
    DOUBTFUL,
    NONE
  }

  /**
   * What the arguments say of trades, and the version of their state. That is 0 if a restore or a
   * promotion has come between, since versions are then used again.
   */
  public record Terms(RefusedTrades refused, long version) {
    public static Terms read(Input in) {
      return new Terms(in.readEnum(RefusedTrades.values()), in.readVarLong());
    }
  }

  /** Null unless that is the id of this update, and the type has it. */
  public static @Nullable StateRestore of(@Nullable ActorType<?> type, int id) {
    return id == METHOD && type != null && type.method(id) == null ? new StateRestore(type) : null;
  }

  /**
   * The same state and version make the same call, so a repeat is told the first outcome.
   *
   * @param ifVersion the version at which alone it applies
   * @throws Invalid if the actor cannot be restored so
   */
  public Request request(ActorRow present, ActorRow earlier, long ifVersion) {
    return request(present, earlier, ifVersion, RefusedTrades.LATER);
  }

  public Request request(
      ActorRow present, ActorRow earlier, long ifVersion, RefusedTrades refused) {
    if (!earlier.exists() || !earlier.actor().equals(present.actor())) {
      throw new Invalid(Flaw.MALFORMED, "that is no state of this actor");
    }
    if (present.presence() == ActorRow.Presence.ABSENT) {
      throw new Invalid(Flaw.NOT_FOUND, "there is no such actor");
    }
    // At another version this can only be a repeat, which needs no delta.
    byte[] delta =
        present.version() == ifVersion
            ? Delta.between(
                present.state(),
                earlier.state(),
                Limits.ARGUMENT_BYTES - 48 - earlier.leases().length)
            : StoredState.NO_BYTES;
    if (delta == null) {
      throw new Invalid(
          Flaw.TOO_LARGE, "the two states differ in over " + Limits.ARGUMENT_BYTES + " bytes");
    }
    int checksum = checksum(earlier.state());
    return Request.of(
            this,
            present.actor().key(),
            new Output()
                .writeByte(refused.ordinal())
                .writeVarLong(earlier.era() == present.era() ? earlier.version() : 0)
                .writeInt(checksum)
                .writeBytes(earlier.leases())
                .writeRaw(delta)
                .toBytes())
        .withIfVersion(ifVersion)
        .withIdempotencyKey("(restore) " + ifVersion + " " + checksum);
  }

  /** The state that the arguments lead to, or null unless they were made for the present one. */
  public static byte @Nullable [] stateAfter(byte[] present, byte[] arguments) {
    try {
      Input in = new Input(arguments);
      var _ = Terms.read(in);
      int checksum = in.readInt();
      in.readSlice();
      byte[] state = Delta.apply(LiveState.hasEnded(present) ? StoredState.NO_BYTES : present, in);
      boolean fits = state.length > 0 && state.length <= Limits.STATE_BYTES;
      return fits && checksum(state) == checksum && !LiveState.hasEnded(state) ? state : null;
    } catch (Malformed e) {
      return null;
    }
  }

  /** The {@link ActorRow#leases} of that state, once there is one. */
  public static byte[] leasesIn(byte[] arguments) {
    Input in = new Input(arguments);
    var _ = Terms.read(in);
    in.readInt();
    return in.readBytes();
  }

  private static int checksum(byte[] state) {
    CRC32C sum = new CRC32C();
    sum.update(state);
    return (int) sum.getValue();
  }

  @Override
  public String name() {
    return "(restore)";
  }

  @Override
  public int id() {
    return METHOD;
  }

  @Override
  public Kind kind() {
    return Kind.UPDATE;
  }

  @Override
  public boolean survivesRegion() {
    return type.survivesRegionAsAWhole();
  }

  @Override
  public boolean mayBeTentative() {
    return false;
  }
}
