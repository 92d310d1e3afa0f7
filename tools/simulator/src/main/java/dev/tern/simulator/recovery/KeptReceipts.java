package dev.tern.simulator.recovery;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.copy.StoppedCopy;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.StoreKeys;
import dev.tern.simulator.recovery.RecoveryWorkload.Issued;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What a new cluster owes the receipts of a cluster of one region, from whose disks it was
 * restored. An update that was journaled there is applied, and a receipt says confirmed exactly if
 * its is.
 */
final class KeptReceipts {
  private static final long PATIENCE_MS = 60_000;

  private final World world;
  private final List<Issued> issued;

  /** By actor, since a client numbers its updates for each. */
  private final Map<ActorId, List<CallId>> journals = new HashMap<>();

  /** Call it at the instant at which the region stops. */
  KeptReceipts(World world, RecoveryWorkload workload, SimRegion region) {
    this.world = world;
    this.issued =
        workload.issued().stream()
            .filter(it -> it.region() == region && it.actor().rollbacks.isEmpty())
            .toList();
    workload.actors().forEach(actor -> journals.put(actor.id(), journalOf(actor, region)));
  }

  static List<CallId> journalOf(TrackedActor actor, SimRegion region) {
    List<CallId> ids = new ArrayList<>();
    int shard = actor.id().shard();
    List<byte[]> outbox =
        region.store().keys(shard, StoreKeys.outbox(StoreKeys.Role.COPY, actor.id())).stream()
            .flatMap(key -> region.store().peek(shard, key).stream())
            .filter(value -> value.length > 0)
            .toList();
    StoppedCopy.batchesIn(outbox)
        .forEach(batch -> batch.forEach((update, _) -> ids.add(update.id())));
    return ids;
  }

  /** Leaves out the actors that have been exposed to another loss since. */
  void check(SimDeployment next) {
    world.runForMs(next.msUntilCalm());
    for (Issued it : issued) {
      if (it.actor().rollbacks.size() == 1) {
        check(it, next);
      }
    }
  }

  private void check(Issued it, SimDeployment next) {
    TrackedActor actor = it.actor();
    UpdateReceipt receipt = UpdateReceipt.parse(it.receipt());
    Answer told =
        insist(
            next,
            receipt,
            (heir, then) -> heir.caller().inquire(it.receipt(), then),
            answer -> !(answer instanceof Answer.Refused));
    Answer state =
        insist(
            next,
            receipt,
            (heir, then) -> heir.caller().call(actor.look().withView(View.LATEST), then),
            answer -> answer instanceof Answer.Confirmed);
    boolean applied = RecoveryWorkload.logIn(actor.look(), state).contains(it.tag());
    boolean journaled = journals.getOrDefault(actor.id(), List.of()).contains(receipt.id());
    if (journaled) {
      world.count("recovery: a journaled update was restored");
    }
    if (applied != (told instanceof Answer.Confirmed)
        || (!applied && journaled && !(told instanceof Answer.Rejected))) {
      throw new Violation(
          "ReceiptsAreKept",
          "update %d of %s is %s, and its receipt says %s"
              .formatted(it.tag(), actor, applied ? "applied" : "missing", told));
    }
  }

  private Answer insist(
      SimDeployment next,
      UpdateReceipt receipt,
      BiConsumer<SimClient, Consumer<Answer>> ask,
      Predicate<Answer> enough) {
    for (long endMs = world.millis() + PATIENCE_MS; world.millis() < endMs; ) {
      int heir = next.cluster.directory().topology().successor(receipt.region());
      List<Answer> answers = new ArrayList<>();
      next.survivors(Standing.ACTIVE).stream()
          .map(region -> region.clients().getFirst())
          .filter(client -> client.regionId() == heir)
          .forEach(client -> ask.accept(client, answers::add));
      if (world.runUntil(() -> !answers.isEmpty(), 3000) && enough.test(answers.getFirst())) {
        return answers.getFirst();
      }
      world.runForMs(200);
    }
    throw new Violation("Progress", "no heir answered for " + receipt);
  }
}
