package dev.tern.testkit.simulation;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Directory;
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
  public void claim(ActorId actor, int region, Consumer<Result<Location>> done) {
    directory.claim(actor, region, done);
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
}
