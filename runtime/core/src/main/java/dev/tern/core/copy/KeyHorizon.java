package dev.tern.core.copy;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activations;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardMessage.AwaitJournals;
import dev.tern.core.link.ShardMessage.JournalsResolved;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a sequencer's idempotency keys for as long as a repeat may wait in some region's journal.
 *
 * <p>The horizon is a time on this shard's clock, before which no region accepted an update that is
 * still unresolved. A key is forgotten only if its term had ended by then. To move the horizon, the
 * shard asks its counterpart in every region, its own too, to say when all that is in its journals
 * now has been resolved. So a region that is away holds the horizon until it is back, or has been
 * restored, which may bring its journals.
 *
 * <p>An update that was lost with its host is in no journal, yet its receipt may bring a withdrawal
 * of its key. So an answer counts only once its sender, then or in a later answer, has written off
 * all the receipts that might.
 */
public final class KeyHorizon {
  private static final int ASKS_EVERY_S = 60;
  private static final int LOOKS_EVERY_MS = 5000;
  private static final long UNLOADED = -1;

  /** A region's question, and for each copy the position that it has yet to resolve. */
  private record Question(JournalsResolved answer, Map<ActorId, Long> awaited) {}

  /** An answer that will count once its sender has written off its receipts through a time. */
  private record Pending(long askedAtS, long lostThroughS) {}

  private final Shard shard;
  private final Catalog catalog;
  private final Activations<Copy> copies;

  /** Each epoch starts with none, and so forgets nothing until it has asked. */
  private long horizonS = -1;

  private long askedAtS = Long.MIN_VALUE;
  private long askedUnderTopology;
  private long ticket;

  /** By region, when the latest question was asked whose answer counts. */
  private final Map<Integer, Long> cleared = new HashMap<>(0);

  private final Map<Integer, Pending> pending = new HashMap<>(0);
  private final Map<Integer, Question> questions = new HashMap<>(0);

  public KeyHorizon(Shard shard, Catalog catalog, Activations<Copy> copies) {
    this.shard = shard;
    this.catalog = catalog;
    this.copies = copies;
  }

  /**
   * Whether a memory must outlive its term. If so, the next sweep may be told otherwise. A key that
   * need not counts as forgotten from here on.
   */
  public boolean holds(byte[] key, StoredOutcome memory) {
    if (!StoreKeys.isOutcome(key)) {
      return !StoreKeys.isMemoryOfRegion(key)
          && StoreKeys.regionOfMemory(key) == shard.host().cluster().region()
          && ReceiptAge.holds(shard, memory);
    }
    if (catalog.type(StoreKeys.actorOf(key).type()) instanceof ActorType<?> type
        && type.instances() == Instances.SINGLE) {
      return false;
    }
    if (memory.keptAtS() <= horizonS
        && memory.expired(horizonS)
        && shard.forgotten().tryForgetKey(memory.bornMs(), 1000 * (shard.clockS() - horizonS))) {
      return false;
    }
    if (shard.clockS() > askedAtS + ASKS_EVERY_S) {
      ask();
    }
    return true;
  }

  public void take(int region, JournalsResolved answer) {
    Topology topology = shard.host().cluster().topology();
    // A region that has left since may have given its receipts to one that has already answered.
    if (answer.ticket() != ticket || topology.version() != askedUnderTopology) {
      return;
    }
    if (pending.get(region) instanceof Pending earlier
        && earlier.lostThroughS() <= answer.writtenOffS()) {
      cleared.put(region, pending.remove(region).askedAtS());
    }
    if (answer.lostThroughS() <= answer.writtenOffS()) {
      cleared.put(region, askedAtS);
    } else {
      pending.putIfAbsent(region, new Pending(askedAtS, answer.lostThroughS()));
    }
    topology.regions().stream()
        .filter(it -> !it.standing().succeeded())
        .mapToLong(it -> cleared.getOrDefault(it.id(), horizonS))
        .min()
        .ifPresent(it -> horizonS = Math.max(horizonS, it));
  }

  public void serve(int region, AwaitJournals request) {
    InheritedReceipts.unlessAnyMayBeWithdrawn(shard, () -> await(region, request.ticket()));
  }

  private void await(int region, long askersTicket) {
    long lostThroughS = shard.meta().earlierReceiptCapS();
    if (ReceiptAge.writtenOffS(shard) < lostThroughS) {
      // In a lull they would not age.
      shard.meta().saveClockIfAheadS(0);
    }
    JournalsResolved answer =
        new JournalsResolved(askersTicket, lostThroughS, ReceiptAge.writeOff(shard));
    Question question = new Question(answer, new HashMap<>());
    copies.active().forEach(copy -> question.awaited().put(copy.id(), UNLOADED));
    questions.put(region, question);
    answerWhenResolved(region, question);
  }

  private void ask() {
    askedAtS = shard.clockS();
    long version = shard.host().cluster().topology().version();
    if (version != askedUnderTopology) {
      cleared.clear();
      pending.clear();
    }
    askedUnderTopology = version;
    ticket = shard.nextTicket();

    for (Topology.Region region : shard.host().cluster().topology().regions()) {
      if (!region.standing().gone() && shard.reaches(region.id())) {
        shard.send(region.id(), new AwaitJournals(ticket));
      }
    }
  }

  private void answerWhenResolved(int region, Question question) {
    if (!question.equals(questions.get(region))) {
      return;
    }
    if (copies.anyDormantUpdates()) {
      // A copy with a journal is active or dormant, and only an active one can say how far it is.
      shard.schedule(LOOKS_EVERY_MS, () -> startAgain(region, question));
      return;
    }
    question.awaited().entrySet().removeIf(this::resolved);
    if (question.awaited().isEmpty()) {
      questions.remove(region);
      // Behind the fence, for a host that was replaced does not know its successor's journals.
      shard.afterCommit(() -> shard.send(region, question.answer()));
    } else {
      shard.schedule(LOOKS_EVERY_MS, () -> answerWhenResolved(region, question));
    }
  }

  private void startAgain(int region, Question question) {
    if (question.equals(questions.get(region))) {
      await(region, question.answer().ticket());
    }
  }

  private boolean resolved(Map.Entry<ActorId, Long> awaited) {
    Copy copy = copies.active(awaited.getKey());
    if (copy == null || !copy.loaded()) {
      return copy == null;
    }
    if (awaited.getValue() == UNLOADED) {
      awaited.setValue(copy.journal().accepted());
    }
    return copy.journal().resolved() >= awaited.getValue();
  }
}
