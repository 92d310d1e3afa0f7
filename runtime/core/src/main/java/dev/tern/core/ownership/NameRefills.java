package dev.tern.core.ownership;

import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.Location;
import dev.tern.core.port.Result;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/** Gives the directory every name that some of a host's shards hold, a few shards at a time. */
public final class NameRefills {
  private static final int MOST_AT_ONCE = 64;
  private static final int PAGE_BYTES = 64 << 10;
  private static final int MESSAGE_BYTES = 16 << 10;
  private static final int RETRY_MS = 200;

  /** A name waits for its shard in every region, so all go through the shards in one order. */
  private final Queue<Refill> waiting =
      new PriorityQueue<>(Comparator.comparingInt(it -> it.shard.number()));

  private final List<Refill> running = new ArrayList<>();

  /**
   * @param done is told a position that covers all the names, with no claims if there were none and
   *     the shard is small; or one of another round, if this one has ended
   */
  void add(Shard shard, long round, Consumer<ClaimPosition> done) {
    waiting.add(new Refill(shard, round, done));
    advance();
  }

  /** Call this now and then, since a shard that is closed does not say so. */
  public void advance() {
    running.removeIf(it -> it.shard.closed());
    while (running.size() < MOST_AT_ONCE && waiting.poll() instanceof Refill next) {
      if (!next.shard.closed()) {
        running.add(next);
        next.scan(StoreKeys.images(StoreKeys.Role.HOME));
      }
    }
  }

  private final class Refill {
    private final Shard shard;
    private final long round;
    private final Consumer<ClaimPosition> done;
    private final List<CheckAnswer.Name> names = new ArrayList<>();
    private int nameBytes;
    private int pages;
    private ClaimPosition reached;

    Refill(Shard shard, long round, Consumer<ClaimPosition> done) {
      this.shard = shard;
      this.round = round;
      this.done = done;
      reached = new ClaimPosition(round, 0);
    }

    void scan(byte[] from) {
      byte[] end = StoreKeys.beyond(StoreKeys.images(StoreKeys.Role.HOME));
      shard.scanInTurn(from, end, PAGE_BYTES, this::take);
    }

    /** Pointers count too: the region that holds their actor may have no cause to give it. */
    private void take(Store.Page page) {
      for (Store.Entry entry : page.entries()) {
        ActorId actor = StoreKeys.actorOf(entry.key());
        Input header = new Input(StoredState.load(entry.value()).header());
        Location location = OwnershipHeader.read(header).location();
        if (actor.birthRegion() == 0 && location.region() != 0) {
          names.add(new CheckAnswer.Name(actor, location));
          nameBytes += entry.key().length;
        }
      }
      Runnable next = this::finish;
      if (page.more()) {
        byte[] rest = StoreKeys.after(page.entries().getLast().key());
        next = () -> scan(rest);
      }
      pages++;
      // A large shard gets a position even for no names, so that it is not read at each cold start.
      if (page.more() ? nameBytes >= MESSAGE_BYTES : !names.isEmpty() || pages > 1) {
        send(next);
      } else {
        next.run();
      }
    }

    private void send(Runnable next) {
      shard
          .host()
          .directory()
          .answer(
              new CheckAnswer.Names(round, List.copyOf(names)),
              result -> shard.run(() -> sent(result, next)));
    }

    private void sent(Result<ClaimPosition> result, Runnable next) {
      if (!(result instanceof Result.Ok<ClaimPosition>(ClaimPosition position))) {
        shard.schedule(RETRY_MS, () -> send(next));
        return;
      }
      reached = position;
      if (position.round() != round) {
        finish();
        return;
      }
      shard.host().stats().add(HostStats.Event.NAME_REFILLED, names.size());
      names.clear();
      nameBytes = 0;
      next.run();
    }

    private void finish() {
      running.remove(this);
      done.accept(reached);
      advance();
    }
  }
}
