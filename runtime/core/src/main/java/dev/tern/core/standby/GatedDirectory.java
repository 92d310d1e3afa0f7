package dev.tern.core.standby;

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
import java.util.function.Consumer;

/**
 * The directory as shards use it. It never unlearns a move, so it hears of none that a promotion
 * could take back. A claim may outlive its actor, as it may after any crash.
 */
public record GatedDirectory(Loop loop, Directory directory, StandbyGate gate)
    implements Directory {
  @Override
  public void follow(ActorId actor, Location location) {
    gate.whenSafe(() -> directory.follow(actor, location), () -> {});
  }

  @Override
  public void answer(CheckAnswer answer, Consumer<Result<ClaimPosition>> done) {
    gate.whenSafe(
        () -> directory.answer(answer, done),
        () -> loop.execute(() -> done.accept(new Result.Failed<>("the standby is away"))));
  }

  @Override
  public void claim(ActorId actor, int region, Consumer<Result<Claim>> done) {
    directory.claim(actor, region, done);
  }

  @Override
  public void peek(ActorId actor, int region, Consumer<Result<Claim>> done) {
    directory.peek(actor, region, done);
  }

  @Override
  public void lacks(ActorId actor, ClaimPosition through, Consumer<Result<Boolean>> done) {
    directory.lacks(actor, through, done);
  }

  @Override
  public void lookUp(ActorId actor, Consumer<Result<Location>> done) {
    directory.lookUp(actor, done);
  }

  @Override
  public void topology(Consumer<Result<Topology>> done) {
    directory.topology(done);
  }

  @Override
  public void propose(Topology next, Consumer<Result<Topology>> done) {
    directory.propose(next, done);
  }

  @Override
  public void check(Consumer<Result<DirectoryCheck>> done) {
    directory.check(done);
  }
}
