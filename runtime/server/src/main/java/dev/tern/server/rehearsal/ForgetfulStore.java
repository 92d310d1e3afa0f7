package dev.tern.server.rehearsal;

import dev.tern.core.ActorId;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A store and a directory that grant everything, and keep nothing but the topology. */
final class ForgetfulStore implements Store, Directory {
  /** Not the first, so that each shard opens as one does that another host has had. */
  private static final long EPOCH = 2;

  private static final long COLD_START = 1;

  private final Loop loop;
  private Topology topology = Topology.EMPTY;

  ForgetfulStore(Loop loop) {
    this.loop = loop;
  }

  private <T> void tell(Consumer<Result<T>> done, T value) {
    loop.execute(() -> done.accept(new Result.Ok<>(value)));
  }

  @Override
  public int groups() {
    return 1;
  }

  @Override
  public void fence(int shard, long assignment, Consumer<Result<Fence>> done) {
    tell(done, new Fence(EPOCH, COLD_START));
  }

  @Override
  public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
    tell(done, new int[0]);
  }

  @Override
  public void check(int group, Commit commit, Consumer<Result<int[]>> done) {
    tell(done, new int[0]);
  }

  @Override
  public void check(Consumer<Result<DirectoryCheck>> done) {
    tell(done, DirectoryCheck.NONE);
  }

  @Override
  public void read(Mark mark, byte[] key, Consumer<Result<Optional<byte[]>>> done) {
    tell(done, Optional.empty());
  }

  @Override
  public void scan(Mark mark, byte[] from, byte[] to, int maxBytes, Consumer<Result<Page>> done) {
    tell(done, new Page(List.of(), false));
  }

  @Override
  public void claim(ActorId actor, int region, Consumer<Result<Claim>> done) {
    tell(done, new Claim(new Location(region, 1), new ClaimPosition(1, 1)));
  }

  @Override
  public void peek(ActorId actor, int region, Consumer<Result<Claim>> done) {
    claim(actor, region, done);
  }

  @Override
  public void lacks(ActorId actor, ClaimPosition through, Consumer<Result<Boolean>> done) {
    tell(done, false);
  }

  @Override
  public void lookUp(ActorId actor, Consumer<Result<Location>> done) {
    tell(done, Location.UNKNOWN);
  }

  @Override
  public void follow(ActorId actor, Location location) {}

  @Override
  public void topology(Consumer<Result<Topology>> done) {
    tell(done, topology);
  }

  @Override
  public void propose(Topology next, Consumer<Result<Topology>> done) {
    if (next.follows(topology)) {
      topology = next;
    }
    tell(done, topology);
  }

  @Override
  public void answer(CheckAnswer answer, Consumer<Result<ClaimPosition>> done) {
    tell(done, ClaimPosition.NONE);
  }
}
