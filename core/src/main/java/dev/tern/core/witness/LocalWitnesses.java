package dev.tern.core.witness;

import dev.tern.core.cluster.LocalWitness;
import dev.tern.core.shard.Shard;
import java.util.ArrayDeque;
import java.util.List;

/** One open shard's marks with those hosts of its own region that keep them in memory. */
final class LocalWitnesses {
  private static final int TELL_EVERY_MS = 200;

  private static final class Neighbour {
    final LocalWitness host;

    /** Tells its answers from the others', and from those to an earlier epoch. */
    final long question;

    CommitMark told = CommitMark.NONE;
    CommitMark holds = CommitMark.NONE;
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

  LocalWitnesses(Shard shard, MarkExchange exchange, CommitHistory history) {
    this.shard = shard;
    this.exchange = exchange;
    this.history = history;
  }

  /** Half of them have run since they were told any mark, or the store is no longer vouched for. */
  boolean mostAnswered() {
    long silent = current().stream().filter(it -> !it.answered).count();
    return silent == 0 || 2 * silent < shard.site().cluster().storeTrust().witnessCount();
  }

  /** Has {@link #attend} run a turn once they all hold the mark of what is confirmed by now. */
  void await(Runnable then) {
    waiters.add(new Waiter(history.committed(), then));
  }

  /** Sends what is due, and returns whether anything is left to do. */
  boolean attend() {
    boolean unfinished = false;
    for (Neighbour it : current()) {
      if (!it.answered || history.committed().isAfter(it.holds)) {
        unfinished = true;
        if (nowMs() >= it.nextNoteMs
            || (!waiters.isEmpty() && waiters.getLast().mark().isAfter(it.told))) {
          tell(it);
        }
      }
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
      }
    }
  }

  private boolean allHold(CommitMark mark) {
    return neighbours.stream().noneMatch(it -> mark.isAfter(it.holds))
        && !shard.site().cluster().storeTrust().holdsHandovers();
  }

  private void tell(Neighbour it) {
    it.told = history.committed();
    it.nextNoteMs = nowMs() + TELL_EVERY_MS;
    Postmark own = new Postmark(shard.epoch(), it.told);
    exchange.send(it.host, new MarkNote(shard.number(), own, Postmark.NONE, it.question, 0));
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
