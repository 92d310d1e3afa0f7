package dev.tern.core.activation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.BusyLoop;
import dev.tern.core.port.Result;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.ServingTime;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Shelf;
import dev.tern.core.shard.Site;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Image;
import dev.tern.core.store.Store;
import java.lang.reflect.Proxy;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A page of the store is on its way while the actor that it holds changes. */
final class PreloadRaceTest {
  private static final ActorId ACTOR = ActorId.of(1, "ana");

  private final BusyLoop loop = new BusyLoop();
  private final Shelf shelf = new Shelf(1 << 20);
  private final Stats stats = new Stats();
  private final List<Consumer<Result<Store.Page>>> scans = new ArrayList<>();
  private Activations<Activation> actors;

  @BeforeEach
  void askForAPage() throws ReflectiveOperationException {
    Shard shard = new Shard(site(), null, ACTOR.shard(), 2, _ -> {});
    actors = new Activations<>(shard, Keys.Role.HOME, (_, _, _) -> null);
    new Preload(actors, new Preloader(loop, shelf)).readPage(() -> {});
  }

  @Test
  void anActorThatNothingHasTouchedIsKept() {
    deliverThePage();

    assertThat(actors.inMemory(ACTOR)).isTrue();
  }

  @Test
  void aLaterStateInMemoryIsNotOverwritten() {
    restWithALargerState();
    long bytes = shelf.usedBytes();
    deliverThePage();

    assertThat(shelf.usedBytes()).isEqualTo(bytes);
  }

  @Test
  void anActorThatChangedAndWasEvictedDoesNotComeBackAsItWas() {
    restWithALargerState();
    actors.evictOne();
    deliverThePage();

    assertThat(actors.inMemory(ACTOR)).isFalse();
    assertThat(stats.count(Stats.Event.PRELOAD_OUTDATED)).isOne();
  }

  @Test
  void norDoesOneThatWasEvictedAsIdle() {
    restWithALargerState();
    actors.evictIdle(-1);
    deliverThePage();

    assertThat(actors.inMemory(ACTOR)).isFalse();
  }

  private void restWithALargerState() {
    actors.preloaded(ACTOR, new Image(new byte[1], new byte[500], 0, 0), 0);
  }

  private void deliverThePage() {
    byte[] stored = new Output().writeBytes(new byte[1]).writeBytes(new byte[1]).toBytes();
    Store.Entry entry = new Store.Entry(Keys.image(Keys.Role.HOME, ACTOR), stored);
    scans.getFirst().accept(new Result.Ok<>(new Store.Page(List.of(entry), false)));
  }

  /** A site with only what a scan needs, and a store that holds scans until the test answers. */
  @SuppressWarnings("unchecked")
  private Site site() throws ReflectiveOperationException {
    Map<String, Object> parts = new HashMap<>();
    parts.put("loop", loop);
    parts.put("stats", stats);
    parts.put("resting", shelf);
    parts.put("scratch", new Output());
    parts.put("servingTime", new ServingTime(loop));
    parts.put("leaseMs", 0L);
    parts.put(
        "store",
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, _, arguments) -> scans.add((Consumer<Result<Store.Page>>) arguments[4])));
    return (Site)
        Site.class.getConstructors()[0].newInstance(
            Arrays.stream(Site.class.getRecordComponents())
                .map(RecordComponent::getName)
                .map(parts::get)
                .toArray());
  }
}
