package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Standby;
import dev.tern.core.port.Result;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.Shipper;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.LogVector;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** How much of a burst of writes is on its way to each holder. */
class ShipperWindowTest {
  private static final int STANDBY = 1;
  private static final int SPARE = 2;
  private static final int WINDOW_ENTRIES = 8;
  private static final byte[] ENTRY = new byte[1 << 20];
  private static final Standby PLAN =
      new Standby(
          Standby.Phase.READY,
          1,
          1,
          1,
          STANDBY,
          1,
          SPARE,
          1,
          true,
          0,
          0,
          0,
          0,
          Standby.Lease.NONE,
          0);

  private final World world = new World(1);
  private final long[] held = new long[SPARE + 1];
  private final long[] sent = new long[SPARE + 1];

  /** A holder answers no span that goes beyond this. */
  private final long[] takes = new long[SPARE + 1];

  private final List<ShippedEntry> log = new ArrayList<>();
  private long answerMs = 100;

  @Test
  void aSpareThatIsNoQuickerThanTheStandbyIsSentLittle() {
    shipABurst();

    assertThat(sent[STANDBY]).isEqualTo(WINDOW_ENTRIES);
    assertThat(sent[SPARE]).isEqualTo(WINDOW_ENTRIES / 4);
  }

  @Test
  void oneThatIsAheadHasTheWholeWindow() {
    takes[SPARE] = 1;

    shipABurst();

    assertThat(sent[SPARE]).isEqualTo(1 + WINDOW_ENTRIES);
  }

  @Test
  void noneIsSentWhatAPromptStandbyIsCatchingUpWith() {
    takes[STANDBY] = Long.MAX_VALUE;

    shipABurst();

    assertThat(held[STANDBY]).isEqualTo(log.size());
    assertThat(sent[SPARE]).isZero();
  }

  @Test
  void norWhileItAnswersAsSlowlyAsTheStandby() {
    takes[STANDBY] = Long.MAX_VALUE;
    takes[SPARE] = Long.MAX_VALUE;
    answerMs = 900;

    shipABurst();

    assertThat(held[STANDBY]).isPositive();
    assertThat(sent[SPARE]).isZero();
  }

  private void shipABurst() {
    SimProcess leader = new SimProcess(world, "home", "store", SimProcess.Role.STORE);
    Shipper shipper =
        new Shipper(
            leader.newLoop(),
            0,
            PLAN,
            new ListLog(PLAN, log, WINDOW_ENTRIES * ENTRY.length),
            this::serve);
    world.runForMs(1000);
    for (int i = 1; i <= 100; i++) {
      log.add(new ShippedEntry(i, LogVector.NONE, ENTRY));
    }
    shipper.grew();
    world.runForMs(2000);
  }

  private void serve(
      int holder, int group, StandbyRequest request, Consumer<Result<StandbyReply>> done) {
    long through =
        switch (request) {
          case StandbyRequest.Ship it -> it.span().through().position();
          case StandbyRequest.Keep it -> it.span().through().position();
          default -> 0;
        };
    sent[holder] = Math.max(sent[holder], through);
    if (through <= takes[holder]) {
      held[holder] = Math.max(held[holder], through);
      LogPoint point = new LogPoint(held[holder], 1);
      var role = holder == SPARE ? StandbyHeader.Role.SPARE : StandbyHeader.Role.STANDBY;
      StandbyHeader header = new StandbyHeader(role, false, PLAN.term(), point, 0);
      StandbyReply reply = new StandbyReply(header, LogSpan.emptyAt(point));
      world.after(answerMs * World.MS, () -> done.accept(new Result.Ok<>(reply)));
    }
  }
}
