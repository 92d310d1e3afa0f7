package dev.tern.core.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Result;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import dev.tern.core.store.StoredNotice;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Whom a loop asks about the standby, and what it makes of the answers. */
class StoredWatchTest implements Shipping {
  private static final LogVector START = LogVector.startOf(2);
  private static final LogVector NEEDS = START.raised(1, 5).raised(2, 7);

  private record Question(int group, Consumer<Result<ShippingProgress>> done) {
    void answer(LogVector stored) {
      // All but the vector is left at zero.
      Output word = stored.write(new Output().writeByte(0)).writeRaw(new byte[16]);
      done.accept(new Result.Ok<>(ShippingProgress.read(new Input(word.toBytes()))));
    }
  }

  private final World world = new World(1);
  private final List<Question> asked = new ArrayList<>();
  private final StoredWatch watch =
      new StoredWatch(
          new SimProcess(world, "home", "host", SimProcess.Role.CLIENT).newLoop(),
          () -> this,
          it -> it,
          () -> {});

  @Test
  void oneAnswerOfTheGathererWillDoForAllGroups() {
    watch.want(NEEDS);
    world.runForMs(300);
    asked.getFirst().answer(NEEDS);
    world.runForMs(1000);

    assertThat(asked).extracting(Question::group).containsExactly(GATHERER);
    assertThat(watch.stored().covers(NEEDS)).isTrue();
  }

  @Test
  void theOnlyGroupThatIsLackingIsAskedItself() {
    watch.want(START.raised(2, 7));

    assertThat(asked).extracting(Question::group).containsExactly(2);
  }

  @Test
  void aSilentGathererHoldsUpNoOtherGroup() {
    watch.want(NEEDS);
    world.runForMs(450);

    assertThat(asked).extracting(Question::group).containsExactly(GATHERER, 1, 2);
    asked.get(1).answer(START.raised(1, 5));
    asked.get(2).answer(START.raised(2, 7));
    assertThat(watch.stored().covers(NEEDS)).isTrue();

    watch.want(NEEDS.raised(1, 6));
    assertThat(asked).extracting(Question::group).containsExactly(GATHERER, 1, 2, 1);
  }

  @Test
  void anAnswerOfAnotherTermCountsForNothing() {
    watch.want(NEEDS);
    asked.getLast().answer(LogVector.startOf(1).raised(1, 5).raised(2, 7));
    world.runForMs(50);
    asked.getLast().answer(LogVector.startOf(3).raised(1, 5).raised(2, 7));

    assertThat(asked).hasSize(2);
    assertThat(watch.stored()).isEqualTo(START);
  }

  @Test
  void aGroupThatAdvancesBesideOneThatIsStuckIsNoAdvance() {
    watch.want(NEEDS);
    asked.getLast().answer(START.raised(1, 5));
    assertThat(watch.advancedWithin(100)).isTrue();
    world.runForMs(200);

    asked.getLast().answer(START.raised(1, 9));

    assertThat(watch.advancedWithin(100)).isFalse();
  }

  @Override
  public void progress(int group, LogVector stored, Consumer<Result<ShippingProgress>> done) {
    asked.add(new Question(group, done));
  }

  @Override
  public void await(
      int group, LogVector stored, LogVector needs, Consumer<Result<ShippingProgress>> done) {
    asked.add(new Question(group, done));
  }

  @Override
  public int siteTerm() {
    return 0;
  }

  @Override
  public LogVector seen() {
    return NEEDS;
  }

  @Override
  public void see(LogVector vector) {}

  @Override
  public void hurry(int group, StoredNotice notice) {}
}
