package dev.tern.core.ownership;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.data.Erasure;
import dev.tern.core.effects.OwedEffects;
import dev.tern.core.effects.StoredReminders;
import dev.tern.core.sequencer.SequencerHeader;
import dev.tern.core.shard.OutcomeHolds;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.ClientOutcomes;
import dev.tern.core.state.NumberFloors;
import dev.tern.core.state.VersionGaps;
import dev.tern.core.store.Store;
import dev.tern.core.trade.TradeRecord;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a restore leaves of an actor that was erased after its backup. It is what an erasure leaves
 * of a living one: the mark still knows of each call and letter whether it was applied, and still
 * owes others what the actor owed them. It has no state, result, reason or argument of its own.
 */
public final class ErasureMark {
  private ErasureMark() {}

  /** A stored header that can stand for an actor which no backup holds. */
  public static byte[] ofUnknown(OwnershipHeader start) {
    // No version, memories or other parts, and no annex or clients.
    Output out = start.write(new Output()).writeVarLong(0).writeVarLong(0).writeByte(0);
    return out.writeByte(0).writeVarLong(0).toBytes();
  }

  /**
   * The mark's header, given the actor's. It goes with the state of a deleted actor.
   *
   * @param decidedLater trades that others wait to hear of, though the header may lack them
   */
  public static byte[] header(byte[] stored, Erasure erasure, List<TradeRecord> decidedLater) {
    Input in = new Input(stored);
    Output out = OwnershipHeader.read(in).write(new Output());
    out.writeVarLong(Math.max(in.readVarLong() + 1, erasure.version()));
    out.writeVarLong(in.readVarLong());
    int parts = in.readByte();
    if ((parts & OwnedActor.HAS_SEQUENCER) != 0) {
      SequencerHeader.skip(in);
    }
    OwedEffects owed = OwedEffects.NONE;
    if ((parts & OwnedActor.HAS_AFFAIRS) != 0) {
      owed = OwedEffects.read(in, (parts & OwnedActor.HAS_TRADES) != 0);
      var _ = StoredReminders.following(in);
    }
    owed = owed.plus(decidedLater).toOthersThan(erasure.actor());
    parts &= ~OwnedActor.HAS_TRADES;
    parts |= owed.hasTrades() ? OwnedActor.HAS_AFFAIRS | OwnedActor.HAS_TRADES : 0;
    out.writeByte(parts);
    if ((parts & OwnedActor.HAS_SEQUENCER) != 0) {
      // Its copies are dropped, and begin anew.
      out.writeVarLong(0);
    }
    if ((parts & OwnedActor.HAS_AFFAIRS) != 0) {
      owed.write(out);
    }
    copyNumbering(parts, in, out);
    ClientTable.copyWithoutResults(in, out);
    return out.toBytes();
  }

  private static void copyNumbering(int parts, Input in, Output out) {
    if ((parts & OwnedActor.HAS_FLOORS) != 0) {
      NumberFloors floors = new NumberFloors();
      floors.read(in);
      floors.write(out);
    }
    if ((parts & OwnedActor.HAS_GAPS) != 0) {
      VersionGaps.read(in).write(out);
    }
  }

  /**
   * What stays of one of the actor's {@linkplain StoreKeys#memories memories}. A tentative one goes
   * with its copy, and a repeat gets the verdict that the sequencer has under its key.
   */
  public static Optional<Store.Entry> memory(Store.Entry row) {
    StoredOutcome memory = StoredOutcome.read(row.value());
    if (memory.answer() instanceof Answer.Tentative
        || !(isNamed(row) || StoreKeys.isOutcome(row.key()))) {
      return Optional.empty();
    }
    if (!holdsResult(row)) {
      return Optional.of(row);
    }
    Answer left = ClientOutcomes.withoutPayload(memory.answer());
    if (clientIn(row) instanceof byte[] packed) {
      Output client = new Output();
      ClientOutcomes.copyWithoutResults(new Input(packed), client);
      left = new Answer.Confirmed(0, client.toBytes());
    }
    return Optional.of(new Store.Entry(row.key(), memory.with(left).toBytes()));
  }

  /**
   * Whether a memory, or a record of a trade, has anything that the actor gave. A live erasure
   * waits for such a row to expire.
   */
  public static boolean holdsResult(Store.Entry row) {
    StoredOutcome memory = StoredOutcome.read(row.value());
    if (memory.method() == 0 && !StoreKeys.isTrade(row.key())) {
      if (OutcomeHolds.isIdOfOne(StoreKeys.callOf(row.key()))) {
        return false;
      }
      if (clientIn(row) instanceof byte[] packed) {
        return ClientOutcomes.read(new Input(packed)).havePayloads();
      }
    }
    return ClientOutcomes.hasPayload(memory.answer());
  }

  private static boolean isNamed(Store.Entry memory) {
    return StoreKeys.callOf(memory.key()).named();
  }

  /** Null unless the memory is one of a {@link ClientTableOverflow}. */
  private static byte @Nullable [] clientIn(Store.Entry memory) {
    return StoreKeys.isOutcome(memory.key())
            && !isNamed(memory)
            && StoredOutcome.read(memory.value()).answer() instanceof Answer.Confirmed it
        ? it.result()
        : null;
  }
}
