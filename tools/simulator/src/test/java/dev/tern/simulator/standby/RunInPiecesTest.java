package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.directory.Standby;
import dev.tern.core.port.Result;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.Shipper;
import dev.tern.core.standby.StandbyGroup;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.Commit;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby comes back to a log of which a quarter lasts, and is away again after some pieces. */
class RunInPiecesTest {
  private static final int ENTRIES = 80;
  private static final byte[] VALUE = new byte[250_000];
  private static final Standby PLAN = Standby.NEVER.renewed(1, 0, 1).in(Standby.Phase.READY);

  private final World world = new World(1);
  private final List<ShippedEntry> log = new ArrayList<>();
  private final Shipper shipper =
      new Shipper(
          new SimProcess(world, "home", "store", SimProcess.Role.STORE).newLoop(),
          0,
          PLAN,
          new ListLog(PLAN, log),
          this::serve);
  private StandbyHeader header =
      new StandbyHeader(StandbyHeader.Role.STANDBY, false, PLAN.term(), LogPoint.START, 0);
  private int piecesToTake = Integer.MAX_VALUE;
  private long takenBytes;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void nothingIsStoredUntilTheLastAndNoneIsSentTwice(int pieces) {
    world.runForMs(500);
    piecesToTake = 0;
    world.runForMs(1500);
    for (int i = 1; i <= ENTRIES; i++) {
      Output writes = new Output();
      byte[] key = {'a', (byte) (i % 4 == 0 ? i : 0)};
      Commit.addWrite(writes, Commit.Operation.PUT, key, VALUE, VALUE.length);
      Output commit = new Output();
      Commit.addBatch(commit, 0, 1, i, writes);
      log.add(new ShippedEntry(i, PLAN.start(), commit.toBytes()));
    }
    world.runForMs(2000);

    piecesToTake = pieces;
    world.runForMs(1000);

    assertThat(header.lastKept()).isPositive();
    assertThat(shipper.progress().stored().position(0)).isZero();
    assertThat(shipper.progress().takingRun()).isTrue();

    piecesToTake = Integer.MAX_VALUE;
    world.runForMs(1000);

    assertThat(shipper.progress().stored().position(0)).isEqualTo(ENTRIES);
    assertThat(takenBytes).isLessThan((ENTRIES / 4 + 2L) * VALUE.length);
  }

  private void serve(
      int holder, int group, StandbyRequest request, Consumer<Result<StandbyReply>> done) {
    boolean away = piecesToTake == 0;
    if (!away && request instanceof StandbyRequest.Piece it) {
      piecesToTake--;
      takenBytes += it.span().sizeBytes();
      header = StandbyGroup.afterLogging(header, it);
    } else if (!away && request instanceof StandbyRequest.Ship it) {
      takenBytes += it.span().sizeBytes();
      header = StandbyGroup.afterLogging(header, it);
    }
    Result<StandbyReply> result =
        away
            ? new Result.Failed<>("it is away")
            : new Result.Ok<>(new StandbyReply(header, LogSpan.emptyAt(header.through())));
    world.after(100 * World.MS, () -> done.accept(result));
  }
}
