package dev.tern.core.copy;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.Catalog;
import dev.tern.core.activation.Activations;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardMessage.AwaitJournals;
import dev.tern.core.link.ShardMessage.JournalsResolved;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.Memory;
import dev.tern.core.shard.Shard;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a sequencer's idempotency keys for as long as a repeat may wait in some region's journal.
 *
 * <p>The horizon is a time on this shard's clock, before which no region accepted an update that is
 * still unresolved. A key is forgotten only if its term had ended by then. To move the horizon, the
 * shard asks its counterpart in every region, its own too, to say when all that is in its journals
 * now has been resolved. So a region that is away holds the horizon until it is back, or is lost.
 *
 * <p>An update that was lost with its host is in no journal, yet its receipt may bring a withdrawal
 * of its key. So a shard does not answer while it would still make one.
 */
public final class KeyHorizon {
  private static final int ASKS_EVERY_S = 60;
  private static final int LOOKS_EVERY_MS = 5000;
  private static final long UNLOADED = -1;

  /** A region's question, and for each copy the position that it has yet to resolve. */
  private record Question(long ticket, Map<ActorId, Long> awaited) {}

  private final Shard shard;
  private final Catalog catalog;
  private final Activations<Copy> copies;

  /** Each epoch starts with none, and so forgets nothing until it has asked. */
  private long horizonS = -1;

  private long askedAtS = Long.MIN_VALUE;
  private long askedUnderTopology;
  private long ticket;
  private final Set<Integer> answered = new HashSet<>();
  private final Map<Integer, Question> questions = new HashMap<>(0);

  public KeyHorizon(Shard shard, Catalog catalog, Activations<Copy> copies) {
    this.shard = shard;
    this.catalog = catalog;
    this.copies = copies;
  }

  /** Whether a memory must outlive its term. If so, the next sweep may be told otherwise. */
  public boolean holds(byte[] key, Memory memory) {
    if (Keys.isMemoryOfRegion(key)
        || Keys.regionOfMemory(key) != 0
        || (memory.keptAtS() <= horizonS && memory.expired(horizonS))
        || (catalog.type(Keys.actorOf(key).type()) instanceof ActorType<?> type
            && type.instances() == Instances.SINGLE)) {
      return false;
    }
    if (shard.clockS() > askedAtS + ASKS_EVERY_S) {
      ask();
    }
    return true;
  }

  public void take(int region, JournalsResolved answer) {
    Topology topology = shard.site().cluster().topology();
    // A region that has left since may have given its receipts to one that has already answered.
    if (answer.ticket() != ticket || topology.version() != askedUnderTopology) {
      return;
    }
    answered.add(region);
    if (topology.regions().stream()
        .allMatch(it -> it.standing().gone() || answered.contains(it.id()))) {
      horizonS = askedAtS;
    }
  }

  public void serve(int region, AwaitJournals request) {
    Estate.unlessAnyMayBeWithdrawn(shard, () -> await(region, request.ticket()));
  }

  private void await(int region, long askersTicket) {
    Question question = new Question(askersTicket, new HashMap<>());
    copies.active().forEach(copy -> question.awaited().put(copy.id(), UNLOADED));
    questions.put(region, question);
    answerWhenResolved(region, question);
  }

  private void ask() {
    askedAtS = shard.clockS();
    askedUnderTopology = shard.site().cluster().topology().version();
    ticket = shard.nextTicket();
    answered.clear();
    for (Topology.Region region : shard.site().cluster().topology().regions()) {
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
      shard.afterCommit(() -> shard.send(region, new JournalsResolved(question.ticket())));
    } else {
      shard.schedule(LOOKS_EVERY_MS, () -> answerWhenResolved(region, question));
    }
  }

  private void startAgain(int region, Question question) {
    if (question.equals(questions.get(region))) {
      await(region, question.ticket());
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
