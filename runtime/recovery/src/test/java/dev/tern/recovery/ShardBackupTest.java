package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.directory.Location;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ShardBackupTest {
  private static final ActorId BO = ActorId.of(1, "bo");

  /** The actor left at version 2, and the outcome of version 3 has come back ahead of it. */
  @Test
  void anOutcomeOfALaterVersionThanTheStateIsNotRestored() {
    Output header = new Output().writeByte(OwnershipHeader.Standing.MOVING.ordinal());
    new Location(2, 2).write(header);
    Output image = new Output();
    var _ =
        StoredState.ABSENT.next(
            header.writeVarLong(2).toBytes(), StoredState.NO_BYTES, null, image);
    List<Store.Entry> rows =
        List.of(
            new Store.Entry(StoreKeys.image(StoreKeys.Role.HOME, BO), image.toBytes()),
            outcomeOf(2),
            outcomeOf(3));
    ShardBackup snapshot =
        ShardBackup.read(
            new Input(new Output().writeVarLong(0).writeList(rows, Store.Entry::write).toBytes()),
            BackupLayout.CURRENT);
    LocationReport held = snapshot.sightings().findAny().orElseThrow();

    assertThat(snapshot.outcomes(held, 7).map(Store.Entry::key))
        .containsExactly(StoreKeys.outcome(BO, 7, CallId.numbered(1, 2)));
  }

  private static Store.Entry outcomeOf(long version) {
    return new Store.Entry(
        StoreKeys.outcome(BO, 0, CallId.numbered(1, version)),
        new StoredOutcome(0, 0, new Answer.Confirmed(version, StoredState.NO_BYTES)).toBytes());
  }
}
