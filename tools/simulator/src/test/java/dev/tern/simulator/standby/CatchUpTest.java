package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.directory.Standby;
import dev.tern.core.port.Result;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.Shipper;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.Commit;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A leader of group 0, whose standby comes back to a log in which one row is written over. */
class CatchUpTest {
  private static final int ENTRIES = 100;
  private static final byte[] VALUE = new byte[32 << 10];
  private static final Standby PLAN = Standby.NEVER.renewed(1, 0, 2).in(Standby.Phase.READY);

  private final World world = new World(1);
  private final List<ShippedEntry> log = new ArrayList<>();
  private final List<LogSpan> shipped = new ArrayList<>();
  private final Shipper shipper =
      new Shipper(
          new SimProcess(world, "home", "store", SimProcess.Role.STORE).newLoop(),
          0,
          PLAN,
          new ListLog(PLAN, log),
          this::serve);
  private boolean away;
  private LogPoint held = LogPoint.START;

  @Test
  void itIsSentOnlyTheLastValue() {
    comeBackKnowingOtherGroupThrough(ENTRIES);

    assertThat(shipped.stream().mapToLong(LogSpan::sizeBytes).sum()).isLessThan(2L * VALUE.length);
    assertThat(shipped.getFirst().entries())
        .hasSize(ENTRIES)
        .allMatch(it -> it.needs().position(1) == ENTRIES);
  }

  @Test
  void noEntryIsGivenANeedThatAPromotionMightNotMeet() {
    int stored = ENTRIES / 2;

    comeBackKnowingOtherGroupThrough(stored);

    List<ShippedEntry> all = shipped.stream().flatMap(it -> it.entries().stream()).toList();
    assertThat(all).hasSize(ENTRIES).allMatch(it -> it.needs().position(1) == it.position());
    assertThat(all).allMatch(it -> it.bytes().length > VALUE.length);
  }

  @Test
  void theRestIsPrunedOnceThoseNeedsAreStored() {
    world.after(2900 * World.MS, () -> shipper.progress(PLAN.start().raised(1, ENTRIES), _ -> {}));

    comeBackKnowingOtherGroupThrough(0);

    assertThat(shipped.getFirst().sizeBytes()).isGreaterThan(VALUE.length);
    assertThat(shipped.stream().mapToLong(LogSpan::sizeBytes).sum()).isLessThan(10L * VALUE.length);
  }

  private void comeBackKnowingOtherGroupThrough(long position) {
    world.runForMs(500);
    away = true;
    for (int i = 1; i <= ENTRIES; i++) {
      Output writes = new Output();
      Commit.addWrite(writes, Commit.Operation.PUT, new byte[] {'a'}, VALUE, VALUE.length);
      Output commit = new Output();
      Commit.addBatch(commit, 0, 1, i, writes);
      log.add(new ShippedEntry(i, PLAN.start().raised(1, i), commit.toBytes()));
    }
    shipper.progress(PLAN.start().raised(1, position), _ -> {});
    world.runForMs(2000);
    away = false;
    world.runForMs(3000);
    assertThat(held.position()).isEqualTo(ENTRIES);
  }

  private void serve(
      int holder, int group, StandbyRequest request, Consumer<Result<StandbyReply>> done) {
    if (!away && request instanceof StandbyRequest.Ship it && !it.span().entries().isEmpty()) {
      shipped.add(it.span());
      held = it.span().through();
    }
    StandbyHeader header =
        new StandbyHeader(StandbyHeader.Role.STANDBY, false, PLAN.term(), held, 0);
    Result<StandbyReply> result =
        away
            ? new Result.Failed<>("it is away")
            : new Result.Ok<>(new StandbyReply(header, LogSpan.emptyAt(held)));
    world.after(100 * World.MS, () -> done.accept(result));
  }
}
