package dev.tern.core.sequencer;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.CallId;
import dev.tern.core.activation.Activation;
import dev.tern.core.link.ConfirmedKey;
import dev.tern.core.link.ShardMessage.AskKeys;
import dev.tern.core.link.ShardMessage.EarlierKeys;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the chosen keys that a sequencer has confirmed from its stored {@link KeyVerdicts}. */
final class StoredKeys {
  /** A push waits for its reading. An answer to {@link AskKeys} holds up no state. */
  private static final int PAGES_FOR_A_PUSH = 8;

  private static final int PAGES_FOR_AN_ANSWER = 32;

  /** The keys in no order, and the row to go on from, or null if there are no more. */
  record Found(List<RecentKeys.Key> keys, byte @Nullable [] next) {}

  private final Shard shard;
  private final Activation activation;
  private final Sequencer.Seat seat;

  /** The regions for which a range is being read. */
  private final Set<Integer> served = new HashSet<>(0);

  StoredKeys(Shard shard, Activation activation, Sequencer.Seat seat) {
    this.shard = shard;
    this.activation = activation;
    this.seat = seat;
  }

  /** Reads those up to a version, for as long as a push can wait. */
  void readThrough(long version, Consumer<Found> then) {
    new Reading(0, version, StoreKeys.beyond(prefix()), then).begin(prefix(), PAGES_FOR_A_PUSH);
  }

  /** {@code seated} says whether the actor is still here, so that no row can have left with it. */
  void answer(int region, AskKeys ask, BooleanSupplier seated) {
    if (ask.era() != seat.location().era() || (ask.only() == null && !served.add(region))) {
      return;
    }
    byte[] from = ask.from().length == 0 ? prefix() : ask.from();
    byte[] to = StoreKeys.beyond(prefix());
    if (ask.only() instanceof CallId key) {
      from = seat.outcomeKey(KeyVerdicts.storedAs(key));
      to = StoreKeys.after(from);
    }
    Consumer<Found> reply =
        found -> {
          if (ask.only() == null) {
            served.remove(region);
          }
          if (seated.getAsBoolean()) {
            List<ConfirmedKey> keys =
                found.keys().stream().map(it -> it.asOf(shard.clockS())).toList();
            shard.send(
                region, new EarlierKeys(ask.actor(), ask.era(), ask.ticket(), keys, found.next()));
          }
        };
    new Reading(ask.afterVersion(), ask.throughVersion(), to, reply)
        .begin(from, PAGES_FOR_AN_ANSWER);
  }

  private byte[] prefix() {
    return StoreKeys.outcomes(activation.id(), seat.location().era());
  }

  private final class Reading {
    private final long afterVersion;
    private final long throughVersion;
    private final byte[] to;
    private final Consumer<Found> then;
    private final int idAt = prefix().length;
    private final List<RecentKeys.Key> keys = new ArrayList<>();

    Reading(long afterVersion, long throughVersion, byte[] to, Consumer<Found> then) {
      this.afterVersion = afterVersion;
      this.throughVersion = throughVersion;
      this.to = to;
      this.then = activation.pinned(then);
    }

    void begin(byte[] from, int pages) {
      // A handover may have brought them in the open batch.
      shard.afterCommit(() -> read(from, pages));
    }

    private void read(byte[] from, int pagesLeft) {
      shard.scanInTurn(
          from, to, shard.host().thresholds().keyScanBytes(), page -> take(page, pagesLeft - 1));
    }

    private void take(Store.Page page, int pagesLeft) {
      page.entries().forEach(this::add);
      byte[] next = page.more() ? StoreKeys.after(page.entries().getLast().key()) : null;
      if (next != null && pagesLeft > 0 && keys.size() < shard.host().thresholds().keysAtOnce()) {
        read(next, pagesLeft);
      } else {
        then.accept(new Found(keys, next));
      }
    }

    private void add(Store.Entry row) {
      CallId id =
          KeyVerdicts.storedAs(CallId.read(new Input(row.key(), idAt, row.key().length - idAt)));
      if (!id.chosen()) {
        return;
      }
      StoredOutcome outcome = StoredOutcome.read(row.value());
      if (outcome.answer() instanceof Answer.Confirmed it
          && it.version() > afterVersion
          && it.version() <= throughVersion) {
        keys.add(new RecentKeys.Key(ConfirmedKey.hashOf(id), it.version(), 0, outcome.keptAtS()));
      }
    }
  }
}
