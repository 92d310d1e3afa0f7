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
    CommitMark saved = CommitMark.NONE;
    boolean answered;
    boolean sufficesAlone;
    boolean toldOfTrust;
    boolean knowsOfTrust;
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
  private final Runnable savedOwn;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);
  private List<LocalWitness> hosts = List.of();
  private List<Neighbour> neighbours = List.of();

  /** The latest mark for which a commit has had to wait, if any has. */
  private CommitMark urgent = CommitMark.NONE;

  /** The mark that the shard was opened with, if that has to be saved. */
  private CommitMark found = CommitMark.NONE;

  /** What is on this host's own disk. It counts if the host is a witness itself. */
  private CommitMark savedHere = CommitMark.NONE;

  private CommitMark savingHere = CommitMark.NONE;
  private boolean trusted;
  private int absences;
  private boolean doubting;

  LocalWitnesses(Shard shard, MarkExchange exchange, CommitHistory history, Runnable savedOwn) {
    this.shard = shard;
    this.exchange = exchange;
    this.history = history;
    this.savedOwn = savedOwn;
  }

  /** Half of them have run since they were told any mark, or the store is no longer vouched for. */
  boolean mostAnswered() {
    return areFew(current().stream().filter(it -> !it.answered).count());
  }

  /** Whether this epoch may have had a successor, which the database has since forgotten. */
  boolean doubting(boolean contradicted) {
    if (mustSave()) {
      current();
      doubting = lackCompany() || (doubting && (contradicted || !mostAnswered()));
    }
    return doubting;
  }

  /** Where a mark need not have reached all, one that has restarted must not outvote its holder. */
  boolean enoughAnswered() {
    return mustSave()
        ? current().stream().allMatch(it -> it.answered) && foundSaved()
        : mostAnswered();
  }

  /**
   * The last owner may have died before its last batch was witnessed, and this one will show it.
   */
  void opened() {
    if (mustSave()) {
      found = history.committed();
      hurry();
    }
  }

  boolean foundSaved() {
    return mostSaved(found);
  }

  private boolean mustSave() {
    return shard.site().store().mayFailOverToALateCopy();
  }

  boolean mostSaved(CommitMark mark) {
    long others = current().stream().filter(it -> mark.isAfter(it.saved)).count();
    return areFew(others + (isWitness() && mark.isAfter(savedHere) ? 1 : 0));
  }

  private boolean isWitness() {
    return neighbours.size() < count();
  }

  private boolean areFew(long rest) {
    return !lackCompany() && (rest == 0 || 2 * rest < count());
  }

  /** One that is left alone is not most: those that were dropped may go on without it in turn. */
  private boolean lackCompany() {
    return mustSave()
        && count() == 1
        && !(current().isEmpty() ? exchange.sufficesAlone() : neighbours.getFirst().sufficesAlone);
  }

  private int count() {
    return shard.site().cluster().storeTrust().witnessCount();
  }

  /** Has {@link #attend} tell them at once of what is committed by now, and ask them to save it. */
  void hurry() {
    urgent = history.committed();
  }

  /** Has {@link #attend} tell them that they may vouch by this shard's marks. */
  void trust() {
    trusted = true;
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
      if (lags(it)) {
        unfinished = true;
        if (nowMs() >= it.nextNoteMs
            || urgent.isAfter(it.told)
            || trusted != it.toldOfTrust
            || (!waiters.isEmpty() && waiters.getLast().mark().isAfter(it.told))) {
          tell(it);
        }
      }
    }
    if (isWitness() && urgent.isAfter(savingHere)) {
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
        if (withholdsFrom(it)) {
          it.told = CommitMark.NONE;
        }
        it.answered = true;
        it.sufficesAlone = answer.sufficesAlone();
        it.knowsOfTrust |= answer.trusted();
        it.holds = it.holds.orLater(answer.sender().committed());
        it.saved = answer.onDisk() ? it.saved.orLater(answer.sender().committed()) : it.saved;
      }
    }
  }

  private boolean lags(Neighbour it) {
    return !it.answered
        || lackCompany()
        || trusted != it.knowsOfTrust
        || history.committed().isAfter(it.holds)
        || urgent.isAfter(it.saved);
  }

  /** A mark from an old database must not replace the one that would show it to be old. */
  private boolean withholdsFrom(Neighbour it) {
    return mustSave() && !trusted && !it.answered;
  }

  private boolean commitsWait() {
    return !urgent.equals(CommitMark.NONE);
  }

  private void saveHere(CommitMark mark) {
    savingHere = mark;
    exchange.remember(shard.number(), mark);
    exchange.afterSave(
        mark.run(),
        () -> {
          savedHere = mark;
          savedOwn.run();
        });
  }

  private boolean allHold(CommitMark mark) {
    return neighbours.stream().noneMatch(it -> mark.isAfter(it.holds))
        && !shard.site().cluster().storeTrust().holdsHandovers();
  }

  private void tell(Neighbour it) {
    it.told = history.committed();
    it.toldOfTrust = trusted;
    it.nextNoteMs = nowMs() + TELL_EVERY_MS;
    Postmark own = new Postmark(shard.epoch(), withholdsFrom(it) ? CommitMark.NONE : it.told);
    exchange.send(it.host, new MarkNote(shard.number(), own, it.question, trusted, commitsWait()));
  }

  private List<Neighbour> current() {
    if (absences != shard.site().cluster().storeTrust().absences()) {
      absences = shard.site().cluster().storeTrust().absences();
      doubting = true;
      hosts = List.of();
      neighbours = List.of();
    }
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
