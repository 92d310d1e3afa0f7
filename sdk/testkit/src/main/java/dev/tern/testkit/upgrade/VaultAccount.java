package dev.tern.testkit.upgrade;

import dev.tern.api.Instances;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.invariant.Violation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.LongConsumer;

/** Calls one vault, and keeps what the callers were told. */
final class VaultAccount {
  private final SimCluster cluster;
  private final VaultType<?> type;
  private final String key;
  private final List<Long> balances = new ArrayList<>();
  private long perhapsEarned;
  private boolean spoiled;

  VaultAccount(SimCluster cluster, Instances kind, String key) {
    this.cluster = cluster;
    this.type = new VaultType<>(FirstVaultType.INSTANCE, kind);
    this.key = key;
  }

  void earn(SimClient client, boolean moving, LongConsumer confirmed) {
    perhapsEarned++;
    long startNanos = cluster.world().nanos();
    var request = type.request(key, "earn");
    client
        .caller()
        .call(
            moving && type.instances() == Instances.SINGLE ? request.withMoveHere() : request,
            answer -> {
              if (answer instanceof Answer.Confirmed it && it.result() instanceof byte[] result) {
                balances.add(new Input(result).readLong());
                confirmed.accept(balances.getLast());
              } else if (answer instanceof Answer.Rejected
                  || (answer instanceof Answer.Refused && !mayHaveTwin(startNanos))) {
                perhapsEarned--;
              }
            });
  }

  /** A refusal speaks for one attempt, and a message that the network repeated is another. */
  private boolean mayHaveTwin(long startNanos) {
    return cluster.internet().twinsSentNanos().ceiling(startNanos) != null;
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
