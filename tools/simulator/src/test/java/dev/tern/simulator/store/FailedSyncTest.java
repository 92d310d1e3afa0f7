package dev.tern.simulator.store;

import static dev.tern.simulator.store.ScriptedStore.play;

import dev.tern.simulator.store.StoreEpisodes.Episode;
import org.junit.jupiter.api.Test;

/** After a failed fsync the cache shows bytes that the disk lacks, and will never be given. */
final class FailedSyncTest {
  @Test
  void whatIsConfirmedAfterEveryNodesSyncFailedSurvivesAPowerCut() {
    play((_, episodes) -> episodes.play(Episode.FAILED_SYNCS_AND_A_POWER_CUT));
  }
}
