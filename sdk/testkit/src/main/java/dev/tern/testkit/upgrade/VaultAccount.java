package dev.tern.testkit.upgrade;

import dev.tern.api.Instances;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Calls one vault, and keeps what the callers were told. */
final class VaultAccount {
  private final SimCluster cluster;
  private final VaultType<?> type;
  private final String key;
  private final List<Long> balances = new ArrayList<>();
  private long perhapsEarned;
  private long players;
  private boolean spoiled;
  private boolean appliedTwice;

  VaultAccount(SimCluster cluster, Instances kind, String key) {
    this.cluster = cluster;
    this.type = new VaultType<>(FirstVaultType.INSTANCE, kind);
    this.key = key;
  }

  void earn(SimClient client, boolean moving, LongConsumer confirmed) {
    perhapsEarned++;
    if (moving && type.instances() == Instances.MULTI && client.connected()) {
      earnAsPlayer(client, confirmed);
      return;
    }
    var request = type.request(key, "earn");
    client
        .caller()
        .call(
            moving && type.instances() == Instances.SINGLE ? request.withMoveHere() : request,
            answer -> {
              if (answer instanceof Answer.Confirmed it && it.result() instanceof byte[] result) {
                balances.add(new Input(result).readLong());
                confirmed.accept(balances.getLast());
              } else if (answer instanceof Answer.Rejected || answer instanceof Answer.Refused) {
                perhapsEarned--;
              }
            });
  }

  /** The update is pooled, and its key is repeated later, perhaps under another build. */
  private void earnAsPlayer(SimClient gateway, LongConsumer confirmed) {
    Request request =
        type.request(key, "earn").withIdempotencyKey(gateway.keyOfPlayer(++players, 1).text());
    Set<Long> told = new HashSet<>();
    Consumer<Answer> listener =
        answer -> {
          if (answer instanceof Answer.Confirmed it
              && it.result() instanceof byte[] result
              && told.add(new Input(result).readLong())) {
            appliedTwice |= told.size() > 1;
            balances.add(new Input(result).readLong());
            confirmed.accept(balances.getLast());
          }
        };
    gateway.callFresh(request, gateway.caller().newStream(), listener);
    World world = cluster.world();
    world.after(
        world.random().nextLong(20_000) * World.MS, () -> gateway.caller().call(request, listener));
  }

  void spoil(SimClient client, Runnable rejected) {
    client
        .caller()
        .call(
            type.request(key, "spoil"),
            answer -> {
              spoiled |= answer instanceof Answer.Confirmed;
              if (answer instanceof Answer.Rejected) {
                rejected.run();
              }
            });
  }

  /** Each confirmed update earned one, so it told of a balance that no other did. */
  void check() {
    if (spoiled) {
      throw new Violation("StateStaysReadable", this + " confirmed a state that it cannot load");
    }
    if (appliedTwice) {
      throw new Violation("GoldIsKept", this + " confirmed two balances under one key");
    }
    if (new HashSet<>(balances).size() < balances.size()
        || balances.stream().anyMatch(it -> it < 1 || it > perhapsEarned)) {
      throw new Violation(
          "GoldIsKept",
          "%s confirmed the balances %s, in at most %d updates"
              .formatted(this, balances, perhapsEarned));
    }
  }

  @Override
  public String toString() {
    return type.name() + "/" + key;
  }
}
