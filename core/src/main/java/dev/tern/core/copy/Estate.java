package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.Memories;
import dev.tern.core.shard.Memory;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardClock;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Image;
import dev.tern.core.state.Outcomes;
import dev.tern.core.store.Store;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of a region that has left, as it bequeaths them and as its heir answers for them.
 */
public final class Estate {
  static final Answer LOST =
      new Answer.Rejected(
          "the update's host failed before journaling it; submit it again under a new id", true);
  static final Answer FORGOTTEN =
      new Answer.Invalid(
          Answer.Flaw.NOT_FOUND,
          "this receipt has expired or was not issued here; ask the region that issued it, within 15 minutes of the verdict");

  /** Less than outcomes are kept, by more than a crash can set a shard's clock back. */
  private static final long RECENT_S = Outcomes.KEPT_S - ShardClock.SLACK_S - 5;

  private Estate() {}

  /** Whether an outcome of an update accepted then, had there been one, would still be kept. */
  static boolean recent(long issuedAtS, long nowS) {
    return nowS - issuedAtS < RECENT_S;
  }

  /** The leaving shard's clock. It must be bequeathed first, so that it expires before the rest. */
  public static Store.Entry clock(Shard shard) {
    return entry(
        Keys.memoryOfRegion(shard.site().cluster().region()),
        new Answer.Confirmed(shard.clockS(), null));
  }

  /** The memory that stands for a stored copy's outcomes, if it has any. */
  public static Optional<Store.Entry> outcomes(Shard shard, Store.Entry image) {
    CopyHeader header = CopyHeader.read(Image.load(image.value()).header());
    if (header.outcomes().isEmpty()) {
      return Optional.empty();
    }
    Output out = new Output();
    header.outcomes().write(out);
    byte[] key =
        Keys.memory(Keys.actorOf(image.key()), shard.site().cluster().region(), CallId.NONE);
    return Optional.of(entry(key, new Answer.Confirmed(header.version(), out.toBytes())));
  }

  /** Answers for a receipt that a region now gone issued. Its journals were empty when it left. */
  public static void inquire(Shard shard, Attempt attempt, UpdateReceipt receipt) {
    shard.site().stats().add(Stats.Event.RECEIPT_INHERITED);
    Memories memories = shard.memories();
    memories.recall(
        Keys.memory(receipt.actor(), receipt.region(), receipt.id()),
        own -> {
          if (own != null) {
            attempt.answerAfterCommit(own.answer());
            return;
          }
          memories.recall(
              Keys.memory(receipt.actor(), receipt.region(), CallId.NONE),
              numbered ->
                  memories.recall(
                      Keys.memoryOfRegion(receipt.region()),
                      clock -> attempt.answerAfterCommit(decide(receipt, numbered, clock))));
        });
  }

  private static Answer decide(
      UpdateReceipt receipt, @Nullable Memory numbered, @Nullable Memory clock) {
    if (clock == null || !(clock.answer() instanceof Answer.Confirmed left)) {
      return FORGOTTEN;
    }
    Answer undecided = LOST;
    if (!receipt.id().named()
        && numbered != null
        && numbered.answer() instanceof Answer.Confirmed copy) {
      Outcomes outcomes = Outcomes.read(new Input(Objects.requireNonNull(copy.result())));
      Answer outcome = outcomes.find(receipt.id());
      if (outcome != null) {
        return outcome;
      }
      if (receipt.id().sequence() < outcomes.floor(receipt.id().client())) {
        undecided = new Answer.Confirmed(copy.version(), null);
      }
    }
    return recent(receipt.issuedAtS(), left.version()) ? undecided : FORGOTTEN;
  }

  private static Store.Entry entry(byte[] key, Answer carrier) {
    return new Store.Entry(key, new Memory(0, 0, carrier).toBytes());
  }
}
