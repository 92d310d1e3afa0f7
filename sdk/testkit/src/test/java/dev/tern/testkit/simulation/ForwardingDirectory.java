package dev.tern.testkit.simulation;

import dev.tern.core.ActorId;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import java.util.function.Consumer;

/** A base for decorators that change one method. */
class ForwardingDirectory implements Directory {
  private final Directory directory;

  ForwardingDirectory(Directory directory) {
    this.directory = directory;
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
  public void follow(ActorId actor, Location location) {
    directory.follow(actor, location);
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

  @Override
  public void answer(CheckAnswer answer, Consumer<Result<ClaimPosition>> done) {
    directory.answer(answer, done);
  }
}
