package dev.tern.core.cluster;

import dev.tern.core.ActorId;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The topology, a distant round trip away. */
final class FakeDirectory {
  private static final long ONE_WAY_MS = 70;

  Topology topology = Topology.EMPTY;
  Predicate<Address> unreachableFrom = _ -> false;

  /** So many of the next proposals that succeed are reported as failed. */
  int answersToLose;

  private final World world;

  FakeDirectory(World world) {
    this.world = world;
  }

  Directory from(FakeLoop loop) {
    return new Directory() {
      @Override
      public void topology(Consumer<Result<Topology>> done) {
        propose(Topology.EMPTY, done);
      }

      @Override
      public void propose(Topology next, Consumer<Result<Topology>> done) {
        world.after(
            ONE_WAY_MS,
            () -> {
              Result<Topology> result = install(loop.address, next);
              loop.post(ONE_WAY_MS, () -> done.accept(result));
            });
      }

      @Override
      public void check(Consumer<Result<DirectoryCheck>> done) {
        loop.post(ONE_WAY_MS, () -> done.accept(new Result.Ok<>(DirectoryCheck.NONE)));
      }

      @Override
      public void answer(CheckAnswer answer, Consumer<Result<ClaimPosition>> done) {
        loop.post(2 * ONE_WAY_MS, () -> done.accept(new Result.Ok<>(ClaimPosition.NONE)));
      }

      @Override
      public void claim(ActorId actor, int region, Consumer<Result<Claim>> done) {
        throw new AssertionError("membership knows no actors");
      }

      @Override
      public void peek(ActorId actor, int region, Consumer<Result<Claim>> done) {
        throw new AssertionError("membership knows no actors");
      }

      @Override
      public void lacks(ActorId actor, ClaimPosition through, Consumer<Result<Boolean>> done) {
        throw new AssertionError("membership knows no actors");
      }

      @Override
      public void lookUp(ActorId actor, Consumer<Result<Location>> done) {
        throw new AssertionError("membership knows no actors");
      }

      @Override
      public void follow(ActorId actor, Location location) {
        throw new AssertionError("membership knows no actors");
      }
    };
  }

  private Result<Topology> install(Address asker, Topology next) {
    if (unreachableFrom.test(asker)) {
      return new Result.Failed<>("unreachable");
    }
    if (next.version() == topology.version() + 1) {
      topology = next;
      if (answersToLose-- > 0) {
        return new Result.Failed<>("timed out");
      }
    }
    return new Result.Ok<>(topology);
  }
}
