package dev.tern.core.witness;

import dev.tern.core.cluster.LocalWitness;
import dev.tern.core.shard.Shard;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;

/** One open shard's marks with those hosts of its own region that keep them in memory. */
final class LocalWitnesses {
  private static final int TELL_EVERY_MS = 200;

  private static final class Neighbour {
    final LocalWitness host;

    /** Tells its answers from the others', and from those to an earlier epoch. */
    final long question;

    CommitMark told = CommitMark.NONE;
    CommitMark holds = CommitMark.NONE;
    CommitMark saved = CommitMark.NONE;
    boolean answered;
    long nextNoteMs = Long.MIN_VALUE;

    Neighbour(LocalWitness host, long question) {
      this.host = host;
      this.question = question;
    }
  }

  private record Waiter(CommitMark mark, Runnable then) {}

  private final Shard shard;
  private final MarkExchange exchange;
  private final CommitHistory history;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);
  private List<LocalWitness> hosts = List.of();
  private List<Neighbour> neighbours = List.of();

  /** The latest mark for which a commit has had to wait, if any has. */
  private CommitMark urgent = CommitMark.NONE;

  /** What is on this host's own disk. It is asked for only if there is no other witness. */
  private CommitMark savedHere = CommitMark.NONE;

  private CommitMark savingHere = CommitMark.NONE;

  LocalWitnesses(Shard shard, MarkExchange exchange, CommitHistory history) {
    this.shard = shard;
    this.exchange = exchange;
    this.history = history;
  }

  /** Half of them have run since they were told any mark, or the store is no longer vouched for. */
  boolean mostAnswered() {
    return most(it -> it.answered);
  }

  /** Where a mark need not have reached all, one that has restarted must not outvote its holder. */
  boolean enoughAnswered() {
    return shard.site().store().mayFailOverToALateCopy()
        ? current().stream().allMatch(it -> it.answered)
        : mostAnswered();
  }

  boolean mostSaved(CommitMark mark) {
    return current().isEmpty() ? !mark.isAfter(savedHere) : most(it -> !mark.isAfter(it.saved));
  }

  private boolean most(Predicate<Neighbour> have) {
    long rest = current().stream().filter(have.negate()).count();
    return rest == 0 || 2 * rest < shard.site().cluster().storeTrust().witnessCount();
  }

  /** Has {@link #attend} tell them at once of what is committed by now, and ask them to save it. */
  void hurry() {
    urgent = history.committed();
  }

  /** Has the lane look again at a commit that waits for this shard's witnesses. */
  void wakeLane() {
    if (commitsWait()) {
      shard.lane().witnessed();
    }
  }

  /** Has {@link #attend} run a turn once they all hold the mark of what is confirmed by now. */
  void await(Runnable then) {
    waiters.add(new Waiter(history.committed(), then));
  }

  /** Sends what is due, and returns whether anything is left to do. */
  boolean attend() {
    boolean unfinished = false;
    for (Neighbour it : current()) {
      if (!it.answered || history.committed().isAfter(it.holds) || urgent.isAfter(it.saved)) {
        unfinished = true;
        if (nowMs() >= it.nextNoteMs
            || urgent.isAfter(it.told)
            || (!waiters.isEmpty() && waiters.getLast().mark().isAfter(it.told))) {
          tell(it);
        }
      }
    }
    if (neighbours.isEmpty() && urgent.isAfter(savingHere)) {
      saveHere(urgent);
    }
    while (!waiters.isEmpty() && allHold(waiters.element().mark())) {
      shard.run(waiters.remove().then());
    }
    return unfinished || !waiters.isEmpty();
  }

  /** Tells them where the epoch ended, before the next one asks. */
  void finish() {
    current().stream().filter(it -> history.committed().isAfter(it.told)).forEach(this::tell);
  }

  void heard(MarkNote answer) {
    for (Neighbour it : neighbours) {
      if (it.question == answer.answers()) {
        it.answered = true;
        it.holds = it.holds.orLater(answer.sender().committed());
        it.saved = answer.onDisk() ? it.saved.orLater(answer.sender().committed()) : it.saved;
      }
    }
  }

  private boolean commitsWait() {
    return !urgent.equals(CommitMark.NONE);
  }

  private void saveHere(CommitMark mark) {
    savingHere = mark;
    exchange.afterSave(
        mark.run(),
        () -> {
          savedHere = mark;
          shard.lane().witnessed();
        });
  }

  private boolean allHold(CommitMark mark) {
    return neighbours.stream().noneMatch(it -> mark.isAfter(it.holds))
        && !shard.site().cluster().storeTrust().holdsHandovers();
  }

  private void tell(Neighbour it) {
    it.told = history.committed();
    it.nextNoteMs = nowMs() + TELL_EVERY_MS;
    Postmark own = new Postmark(shard.epoch(), it.told);
    exchange.send(it.host, new MarkNote(shard.number(), own, Postmark.NONE, it.question, 0, commitsWait()));
  }

  private List<Neighbour> current() {
    if (!hosts.equals(exchange.neighbours())) {
      hosts = exchange.neighbours();
      neighbours = hosts.stream().map(this::neighbourAt).toList();
    }
    return neighbours;
  }

  private Neighbour neighbourAt(LocalWitness host) {
    return neighbours.stream()
        .filter(it -> it.host.equals(host))
        .findAny()
        .orElseGet(() -> new Neighbour(host, exchange.nextRun()));
  }

  private long nowMs() {
    return shard.site().loop().millis();
  }
}
