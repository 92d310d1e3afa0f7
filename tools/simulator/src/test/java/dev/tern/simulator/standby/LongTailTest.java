package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Standby;
import dev.tern.core.port.Result;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyHeader.Role;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.standby.StandbyTakeover;
import dev.tern.core.store.LogVector;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A promotion whose spare holds many pages that the standby lacks. */
class LongTailTest {
  private static final Standby PLAN = Standby.NEVER.renewed(1, 2, 1).withSpareRunning();
  private static final int PAGES = 50;
  private static final int PAGE = 10;

  private final World world = new World(1);
  private long held;
  private long standbyMs;
  private long spareMs;

  @ParameterizedTest
  @CsvSource({"100, 100", "40, 100", "100, 40"})
  void itTakesOneRoundTripForEachPage(long toStandbyMs, long toSpareMs) {
    standbyMs = toStandbyMs;
    spareMs = toSpareMs;
    List<Result<LogVector>> outcomes = new ArrayList<>();

    new StandbyTakeover(PLAN, this::serve, outcomes::add).run();
    world.runForMs((PAGES + 5) * 100);

    assertThat(held).isEqualTo(PAGES * PAGE);
    assertThat(outcomes).containsExactly(new Result.Ok<>(PLAN.start().raised(0, held)));
  }

  private void serve(
      int holder, int group, StandbyRequest request, Consumer<Result<StandbyReply>> done) {
    boolean standby = holder == PLAN.region();
    LogSpan tail =
        request instanceof StandbyRequest.ReadTail(long after)
            ? new LogSpan(after, new LogPoint(after + PAGE, 1), List.of())
            : LogSpan.emptyAt(LogPoint.START);
    if (request instanceof StandbyRequest.AddTail(LogSpan span) && span.after() <= held) {
      held = span.through().position();
    }
    Role role = request instanceof StandbyRequest.TakeOver ? Role.PROMOTED : Role.STANDBY;
    StandbyHeader header = standby ? sealed(role, held) : sealed(Role.SPARE, PAGES * PAGE);
    world.after(
        (standby ? standbyMs : spareMs) * World.MS,
        () -> done.accept(new Result.Ok<>(new StandbyReply(header, tail))));
  }

  private static StandbyHeader sealed(Role role, long position) {
    return new StandbyHeader(role, true, PLAN.term(), new LogPoint(position, 1), 0);
  }
}
