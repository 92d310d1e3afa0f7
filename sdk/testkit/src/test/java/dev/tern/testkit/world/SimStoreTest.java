package dev.tern.testkit.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.store.Store;
import dev.tern.testkit.contract.StoreContract;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The simulator proves something of the real store only as far as the two keep one contract. */
final class SimStoreTest extends StoreContract {
  private final World world = new World(1);
  private final SimStore replicas = new SimStore(world, new SimLinks(world), "here", 2);
  private final Store store =
      replicas.connect(new SimProcess(world, "here", "host", SimProcess.Role.NODE));

  @Override
  protected void drive(Consumer<Store> calls, CompletableFuture<?> answered) {
    calls.accept(store);
    assertThat(world.runUntil(answered::isDone, 10_000)).isTrue();
  }

  @Override
  protected boolean startCold() {
    replicas.coldStart();
    return true;
  }
}
