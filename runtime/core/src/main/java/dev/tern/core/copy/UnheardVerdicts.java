package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The verdicts on idempotency keys that a shard has sent to callers who may have been cut off.
 * Nobody acknowledges them, so each is held until its connection has shown that it lives. If that
 * ends instead, the verdict is kept for a week, for its receipt alone: the key still expires. So is
 * a verdict that has no known caller.
 */
public final class UnheardVerdicts {
  /** A caller that is heard so long after a verdict left has it, or can ask for it. */
  private static final long HEARD_AFTER_MS = 2000;

  private static final long LOOK_EVERY_MS = 60_000;
  private static final long HELD_MS = Network.LONGEST_SILENCE_MS + LOOK_EVERY_MS;
  private static final int VERDICT_BYTES = 160;

  /** They may take this share of the budget for tracks. */
  private static final int BUDGET_DIVISOR = 4;

  private record Sent(ActorId actor, CallId id, Answer verdict, int era, long atMs) {
    int weightBytes() {
      return VERDICT_BYTES + actor.keyBytes() + AnswerCodec.payloadBytes(verdict);
    }
  }

  private final Shard shard;
  private final Map<Peer, ArrayDeque<Sent>> byCaller = new LinkedHashMap<>(0);

  public UnheardVerdicts(Shard shard) {
    this.shard = shard;
  }

  void sent(Peer caller, ActorId actor, CallId id, Answer verdict) {
    ByteBudget tracking = shard.host().budgets().tracking();
    if (!chosenByCaller(id) || tracking.usedBytes() > tracking.limitBytes() / BUDGET_DIVISOR) {
      return;
    }
    if (byCaller.isEmpty()) {
      shard.schedule(LOOK_EVERY_MS, this::look);
    }
    Sent sent = new Sent(actor, id, trimmed(verdict), era(), shard.host().loop().millis());
    shard.tracking().take(sent.weightBytes());
    byCaller.computeIfAbsent(caller, _ -> new ArrayDeque<>(1)).add(sent);
  }

  /** Keeps a verdict for which nobody is known to wait, as after a change of host. */
  void unsent(ActorId actor, CallId id, Answer verdict) {
    if (chosenByCaller(id)) {
      keep(actor, id, trimmed(verdict), era());
    }
  }

  void heardFrom(Peer caller) {
    if (!byCaller.isEmpty() && byCaller.get(caller) instanceof ArrayDeque<Sent> held) {
      dropOlder(held, HEARD_AFTER_MS);
    }
  }

  /** Answers for a receipt whose key has expired. The key may have been used again since. */
  void recall(UpdateReceipt receipt, Consumer<Answer> then) {
    shard
        .outcomes()
        .recall(
            key(receipt.actor(), receipt.id()),
            kept ->
                then.accept(
                    kept != null
                            && receipt.region() == shard.host().cluster().region()
                            && receipt.issuedAtS() <= kept.keptAtS()
                            && !kept.outdatedIn(era())
                        ? InheritedReceipts.forReceipt(kept)
                        : InheritedReceipts.FORGOTTEN));
  }

  private void look() {
    byCaller.forEach(
        (caller, held) -> {
          while (caller.disconnected() && !held.isEmpty() && !shard.batchFull()) {
            Sent sent = held.remove();
            shard.tracking().take(-sent.weightBytes());
            keep(sent.actor(), sent.id(), sent.verdict(), sent.era());
          }
          dropOlder(held, HELD_MS);
        });
    byCaller.values().removeIf(ArrayDeque::isEmpty);
    if (!byCaller.isEmpty()) {
      shard.schedule(LOOK_EVERY_MS, this::look);
    }
  }

  private void keep(ActorId actor, CallId id, Answer verdict, int era) {
    if (!shard.sealed() && UntakenVerdicts.haveRoom(shard)) {
      StoredOutcome outcome =
          new StoredOutcome(shard.clockS(), 0, verdict, era, StoredOutcome.Term.LASTING);
      shard.outcomes().keep(key(actor, id), outcome);
    }
  }

  private static boolean chosenByCaller(CallId id) {
    return id.named() && !id.drawn() && !id.awaited();
  }

  private static Answer trimmed(Answer verdict) {
    return verdict instanceof Answer.Confirmed it
            && AnswerCodec.payloadBytes(it) > UntakenVerdicts.MOST_PAYLOAD_BYTES
        ? new Answer.Confirmed(it.version(), null)
        : verdict;
  }

  private void dropOlder(ArrayDeque<Sent> held, long ageMs) {
    long beforeMs = shard.host().loop().millis() - ageMs;
    while (!held.isEmpty() && held.element().atMs() < beforeMs) {
      shard.tracking().take(-held.remove().weightBytes());
    }
  }

  private int era() {
    return shard.host().cluster().topology().era();
  }

  private byte[] key(ActorId actor, CallId id) {
    return StoreKeys.memory(actor, shard.host().cluster().region(), id.withClient(~id.client()));
  }
}
