package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.trades.CashboxType;
import dev.tern.testkit.trades.SharedCashboxRef;
import dev.tern.testkit.trades.SharedCashboxType;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RestoredDrawsTest {
  @Test
  void anUpdateThatIsTentativeInAWholeBackupDrawsWhatItsCallerWasShown(@TempDir Path root) {
    Drill drill = new Drill(1, "tern", 0, "east", "west");
    drill.deploy(CashboxType.INSTANCE, SharedCashboxType.INSTANCE);
    drill.call("east", SharedCashboxRef.Requests.draw("hall"));
    drill.world.runForMs(2000);
    drill.call("west", SharedCashboxRef.Requests.note("hall"));
    drill.silence("west", "east");
    var shown =
        (Answer.Tentative) drill.call("west", SharedCashboxRef.Requests.draw("hall")).getFirst();
    drill.world.runForMs(2000);

    Drill next = new Drill(2, "tern-2", 2, "east", "west");
    next.deploy(CashboxType.INSTANCE, SharedCashboxType.INSTANCE);
    next.restore("east", drill.backUpAtOnce(root.resolve("all")));
    next.world.runForMs(10_000);

    var seen =
        (Answer.Confirmed) next.call("east", SharedCashboxRef.Requests.note("hall")).getFirst();
    assertThat(SharedCashboxType.NOTE.decode(requireNonNull(seen.result())))
        .isEqualTo(SharedCashboxType.DRAW.decode(requireNonNull(shown.result())));
  }
}
