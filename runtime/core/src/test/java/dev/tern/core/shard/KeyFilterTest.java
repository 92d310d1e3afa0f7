package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.budget.ByteBudget;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class KeyFilterTest {
  private static final ActorId ACTOR = ActorId.of(1, "lobby");
  private static final int KEYS = 2_000_000;

  @Test
  void withRoomItMistakesNoKeyOfACopy() {
    KeyFilter filter = filled(new ByteBudget(256 << 20), 0);

    assertThat(known(filter, 0)).isEqualTo(KEYS);
    assertThat(known(filter, KEYS)).isZero();
  }

  @Test
  void itStopsGrowingAtItsBudgetAndStillKnowsEveryKey() {
    ByteBudget budget = new ByteBudget(1 << 20);
    KeyFilter filter = filled(budget, 0);

    assertThat(known(filter, 0)).isEqualTo(KEYS);
    assertThat(budget.usedBytes()).isEqualTo(filter.sizeBytes()).isLessThan(2 << 20);
    filter.discard();
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void theFilterThatASweepBuildsIsNotStarvedByTheOneItReplaces() {
    ByteBudget budget = new ByteBudget(64 << 20);
    KeyFilter old = filled(budget, 0);

    assertThat(filled(budget, old.sizeBytes()).sizeBytes()).isEqualTo(old.sizeBytes());
  }

  @Test
  void aFilterThatIsSizedLikeTheLastMistakesFewerKeys() {
    int keys = 100_000;
    ByteBudget budget = new ByteBudget(64 << 20);
    KeyFilter grown = new KeyFilter(budget, new HostStats(), 4096);
    IntStream.range(0, keys).forEach(i -> grown.add(ownersKey(i)));
    KeyFilter sized = new KeyFilter(budget, new HostStats(), 4096);
    sized.sizeLike(grown);
    IntStream.range(0, keys).forEach(i -> sized.add(ownersKey(i)));

    assertThat(IntStream.range(0, keys)).allMatch(i -> sized.mayContain(ownersKey(i)));
    assertThat(sized.sizeBytes()).isLessThanOrEqualTo(grown.sizeBytes());
    assertThat(IntStream.range(keys, 2 * keys).filter(i -> sized.mayContain(ownersKey(i))).count())
        .isLessThan(keys / 250);
  }

  private static byte[] ownersKey(int number) {
    return StoreKeys.outcome(ACTOR, 0, CallId.named("key-" + number));
  }

  private static KeyFilter filled(ByteBudget budget, long replacedBytes) {
    KeyFilter filter = new KeyFilter(budget, new HostStats(), 4096);
    filter.replacing(replacedBytes);
    IntStream.range(0, KEYS).forEach(i -> filter.add(key(i)));
    return filter;
  }

  private static long known(KeyFilter filter, int from) {
    return IntStream.range(from, from + KEYS).filter(i -> filter.mayContain(key(i))).count();
  }

  private static byte[] key(int number) {
    return StoreKeys.memory(ACTOR, 1, CallId.named("key-" + number));
  }
}
