package dev.tern.recovery;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.Effect;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Converts the rows of the early {@link BackupLayout}s. */
final class EarlyRows {
  private static final int HAS_SEQUENCER = 1;

  private EarlyRows() {}

  /** Gives each outcome its actor's era. The outcomes that a restore never reads are left out. */
  static List<Store.Entry> withEras(List<Store.Entry> rows) {
    Map<ActorId, Integer> eras = new HashMap<>();
    rows.stream()
        .filter(EarlyRows::isActor)
        .map(LocationReport::ofHome)
        .forEach(it -> eras.put(it.actor(), it.location().era()));
    List<Store.Entry> upgraded = new ArrayList<>();
    for (Store.Entry row : rows) {
      if (!isUnder(StoreKeys.memories(), row)) {
        upgraded.add(row);
      } else if (StoreKeys.isOutcome(row.key())
          && eras.get(StoreKeys.actorOf(row.key())) instanceof Integer era) {
        CallId call = StoreKeys.callOfMemory(row.key());
        upgraded.add(
            new Store.Entry(
                StoreKeys.outcome(StoreKeys.actorOf(row.key()), era, call),
                new Output().writeRaw(row.value()).writeVarLong(era).toBytes()));
      }
    }
    return upgraded;
  }

  /** Adds empty lists to an actor's header: of its dead letters, and of each sender's failures. */
  static Store.Entry withNoDeadLetters(Store.Entry row) {
    if (!isActor(row) || !OwnershipHeader.hasAffairs(row.value())) {
      return row;
    }
    StoredState stored = StoredState.load(row.value());
    Input in = new Input(stored.header());
    skipToEndOfChannels(in);
    List<Integer> gaps = new ArrayList<>(List.of(in.position()));
    skipNumbers(in, 1); // The senders' horizon.
    for (int senders = in.readCount(); senders > 0; senders--) {
      var _ = ActorId.read(in);
      skipNumbers(in, 3); // Its position, floor and stamp.
      skipNumbers(in, in.readCount()); // Its rejected letters.
      gaps.add(in.position());
    }
    Output header = new Output();
    Input old = new Input(stored.header());
    gaps.forEach(gap -> header.writeRaw(old.readRaw(gap - old.position())).writeByte(0));
    header.writeRaw(old.readRaw(old.remaining()));
    return new Store.Entry(
        row.key(), new Output().writeBytes(header.toBytes()).writeBytes(stored.state()).toBytes());
  }

  private static void skipToEndOfChannels(Input in) {
    var _ = OwnershipHeader.read(in);
    skipNumbers(in, 2); // The version, and until when it has outcomes.
    if ((in.readByte() & HAS_SEQUENCER) != 0) {
      skipNumbers(in, 4 * in.readCount()); // Each copy's region, position, subscription and flag.
    }
    skipNumbers(in, 1); // The last letter's number.
    for (int channels = in.readCount(); channels > 0; channels--) {
      var _ = ActorId.read(in);
      for (int letters = in.readCount(); letters > 0; letters--) {
        skipNumbers(in, 1);
        var _ = Effect.Send.read(in);
      }
      skipNumbers(in, 2); // Its last number and its stamp.
    }
  }

  private static void skipNumbers(Input in, int count) {
    for (int left = count; left > 0; left--) {
      var _ = in.readVarLong();
    }
  }

  private static boolean isActor(Store.Entry row) {
    return isUnder(StoreKeys.images(StoreKeys.Role.HOME), row);
  }

  private static boolean isUnder(byte[] prefix, Store.Entry row) {
    return Arrays.mismatch(prefix, row.key()) == prefix.length;
  }
}
