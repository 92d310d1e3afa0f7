package dev.tern.recovery;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyLink;
import java.util.List;
import java.util.function.Consumer;

/** Where other regions keep their copies of a region's store. */
public interface StandbySites {
  /** Sites that will never answer. */
  StandbySites DESTROYED =
      new StandbySites() {
        @Override
        public StandbyLink link(Topology topology, Topology.Region region) {
          return (_, _, _, done) -> done.accept(new Result.Failed<>("it is destroyed", true));
        }

        @Override
        public List<Address> seeds(Topology topology, Topology.Region region) {
          return List.of();
        }
      };

  /**
   * The way to the region's standby and spare. It calls back on the {@link RecoveryClient}'s loop.
   */
  StandbyLink link(Topology topology, Topology.Region region);

  /**
   * Finds out why the standby's machines could not run the region's actors. Sites whose nodes all
   * run one build have no objection.
   */
  default void askObjection(
      Topology topology, Topology.Region region, Consumer<Result<String>> done) {
    done.accept(new Result.Ok<>(""));
  }

  /** Where the region's hosts will listen once it runs on its standby's machines. */
  List<Address> seeds(Topology topology, Topology.Region region);
}
