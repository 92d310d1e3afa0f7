package dev.tern.testkit.stall;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Rejected;
import dev.tern.api.View;
import dev.tern.testkit.junit.SimulatedTern;
import dev.tern.testkit.junit.TernTest;
import java.util.concurrent.CompletableFuture;
import org.junitpioneer.jupiter.ExpectedToFail;

final class StallStateTest {
  @TernTest(regions = "virginia")
  void anUpdateThatIsRejectedByOrElseThrowChangesNothing(SimulatedTern tern) {
    StallRef stall = StallRef.of(tern.in("virginia"), "ana");
    stall.earn(0).join();

    CompletableFuture<String> bought = stall.buy("sword", 30);
    CompletableFuture<Long> earned = stall.earn(1);

    assertThatThrownBy(bought::join).hasCauseInstanceOf(Rejected.class);
    earned.join();
    tern.crash("virginia");
    tern.restart("virginia");
    assertThat(stall.gold().join()).isEqualTo(101);
  }

  @TernTest(regions = {"virginia", "sydney"})
  void norDoesItAtASequencer(SimulatedTern tern) {
    SharedStallRef stall = SharedStallRef.of(tern.in("virginia"), "guild");
    stall.earn(0).join();

    CompletableFuture<Integer> bought = stall.buy("sword", 30);
    CompletableFuture<Long> earned = stall.earn(1);

    assertThatThrownBy(bought::join).hasCauseInstanceOf(Rejected.class);
    earned.join();
    assertThat(SharedStallRef.of(tern.in("sydney"), "guild").withView(View.LATEST).gold().join())
        .isEqualTo(101);
  }

  @TernTest(regions = "virginia")
  @ExpectedToFail("G9")
  void anUnmodifiableViewOfAnOrderedMapArrivesInItsOrder(SimulatedTern tern) {
    StallRef stall = StallRef.of(tern.in("virginia"), "ana");
    stall.credit("zoltan", 3).join();
    stall.credit("mia", 2).join();
    stall.credit("bo", 1).join();

    assertThat(stall.customers().join().keySet()).containsExactly("zoltan", "mia", "bo");
  }
}
