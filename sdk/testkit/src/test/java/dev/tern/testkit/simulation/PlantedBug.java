package dev.tern.testkit.simulation;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Location;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.Wiring;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;

/** Classic mistakes, each made by a decorator between a host and its port. */
enum PlantedBug implements Wiring {
  /** A host never learns that its commit had a stale epoch. */
  NO_FENCE {
    @Override
    public Store store(Store store, Loop loop) {
      return new ForwardingStore(store) {
        @Override
        public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
          super.commit(
              group,
              commit,
              result -> done.accept(result instanceof Result.Ok ? NONE_STALE : result));
        }
      };
    }
  },

  /** Replies leave while their commit is still in the host's memory. */
  REPLY_BEFORE_COMMIT {
    @Override
    public Store store(Store store, Loop loop) {
      return new ForwardingStore(store) {
        @Override
        public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
          loop.execute(() -> done.accept(NONE_STALE));
          loop.scheduleMs(20, () -> insist(group, commit));
        }

        private void insist(int group, Commit commit) {
          super.commit(
              group,
              commit,
              result -> {
                if (result instanceof Result.Failed) {
                  loop.scheduleMs(20, () -> insist(group, commit));
                }
              });
        }
      };
    }
  },

  /** Reads leave without asking the store whether the epoch still stands. */
  READ_WITHOUT_CHECK {
    @Override
    public Store store(Store store, Loop loop) {
      return new ForwardingStore(store) {
        @Override
        public void check(int group, Commit commit, Consumer<Result<int[]>> done) {
          loop.execute(() -> done.accept(NONE_STALE));
        }
      };
    }
  },

  /** A region that cannot reach the directory takes the actor anyway. */
  DOUBTFUL_CLAIM {
    @Override
    public Directory directory(Directory directory, Loop loop) {
      return new ForwardingDirectory(directory) {
        @Override
        public void claim(ActorId actor, int region, Consumer<Result<Claim>> done) {
          super.claim(
              actor,
              region,
              result ->
                  done.accept(
                      result instanceof Result.Ok
                          ? result
                          : new Result.Ok<>(
                              new Claim(new Location(region, 1), new ClaimPosition(1, 1)))));
        }
      };
    }
  },

  /** A reminder is kept in its actor, and nothing tells the shard to wake that. */
  NO_ALARM {
    @Override
    public Store store(Store store, Loop loop) {
      return new LosingWrites(store, (key, _) -> key[0] == StoreKeys.alarms(0)[0]);
    }
  },

  /** Nothing tells a shard's next owner which actors have letters undelivered. */
  NO_MAIL_MARK {
    @Override
    public Store store(Store store, Loop loop) {
      byte outbox = StoreKeys.mail(ActorId.of(0, ""))[0];
      return new LosingWrites(
          store,
          (key, _) ->
              key[0] == outbox && Arrays.equals(key, StoreKeys.mail(StoreKeys.actorOf(key))));
    }
  },

  /** Deleting an actor removes its record, and leaves no mark. */
  NO_TOMBSTONE {
    @Override
    public Store store(Store store, Loop loop) {
      return new LosingWrites(
          store, (_, value) -> new String(value, StandardCharsets.ISO_8859_1).endsWith("\0gone"));
    }
  };

  private static final Result<int[]> NONE_STALE = new Result.Ok<>(new int[0]);
}
