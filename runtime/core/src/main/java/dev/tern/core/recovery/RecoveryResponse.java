package dev.tern.core.recovery;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.sequencer.VerdictPage;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store;
import java.util.List;

/** A host's answer to an {@link RecoveryRequest}. */
public sealed interface RecoveryResponse {
  record Outlook(Topology topology) implements RecoveryResponse {}

  /** Regions, by id. */
  record Heard(List<Integer> regions) implements RecoveryResponse {}

  /** One page of a session. */
  sealed interface Page extends RecoveryResponse {
    long session();

    boolean more();
  }

  /**
   * Keys and values, which replace those of earlier pages.
   *
   * @param clockS the shard's clock, on which the expiry times in the values are stated
   */
  record Rows(long session, boolean more, long clockS, List<Store.Entry> present) implements Page {}

  record Sightings(long session, boolean more, List<LocationReport> seen) implements Page {}

  record Done() implements RecoveryResponse {}

  /**
   * A sequencer's saved verdicts on the batches that it was given.
   *
   * @param all false if it has stopped short, as when their method keeps having to be stopped
   */
  record Verdicts(boolean all, List<VerdictPage> pages) implements RecoveryResponse {}

  /**
   * @param trusted whether the shard knows that its store has not gone back
   * @param shipped whether no promotion can take back what it has committed
   */
  record CommitsChecked(boolean trusted, boolean shipped) implements RecoveryResponse {}

  /** The shard is believed to be another host's. */
  record Elsewhere(Address owner) implements RecoveryResponse {}

  /**
   * @param lasting whether an operator must act before it is worth asking again
   */
  record Trouble(String reason, boolean lasting) implements RecoveryResponse {}

  record CutStatus(Cuts.Status status) implements RecoveryResponse {}

  record CutRows(Cuts.Rows rows) implements RecoveryResponse {}
}
