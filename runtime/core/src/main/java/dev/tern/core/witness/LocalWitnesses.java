package dev.tern.core.witness;

import dev.tern.core.cluster.DatabaseWitnesses;
import dev.tern.core.cluster.LocalWitness;
import dev.tern.core.link.CommitMark;
import dev.tern.core.link.CommitMarkMessage;
import dev.tern.core.link.CommitStamp;
import dev.tern.core.shard.Shard;
import dev.tern.core.store.Store;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One open shard's marks with those hosts of its own region that keep them. Beside a database, each
 * commit and each fence check also begins a round of questions, which its {@link WitnessSet} must
 * answer. This host is then asked like any other.
 */
final class LocalWitnesses {
  private static final int TELL_EVERY_MS = 200;

  /** If another shard finds that the database is old, this one should not have written to it. */
  private static final int KEEP_SET_MS = 1500;

  private static final class Neighbour {
    final LocalWitness host;
    final String node;

    /** Tells its answers from the others', and from those to an earlier epoch. */
    final long question;

    /** The first round that began after this run of it had. */
    final long firstRound;

    /** Whether it is one of the region's witnesses, and not only this shard's, or this host. */
    boolean ofRegion;

    CommitMark told = CommitMark.NONE;
    CommitMark holds = CommitMark.NONE;
    CommitMark saved = CommitMark.NONE;

    /** The latest mark that it has shown, whoever had told it that. */
    CommitMark shown = CommitMark.NONE;

    long askedRound;
    long answeredRound;
    boolean answered;
    boolean blank;
    boolean toldOfTrust;
    boolean knowsOfTrust;
    long nextNoteMs = Long.MIN_VALUE;

    Neighbour(LocalWitness host, String node, long question, long firstRound) {
      this.host = host;
      this.node = node;
      this.question = question;
      this.firstRound = firstRound;
    }
  }

  private record Waiter(CommitMark mark, Runnable then) {}

  private final Shard shard;
  private final CommitMarkGossip exchange;
  private final CommitHistory history;
  private final DatabaseWitnesses region;
  private final boolean ofDatabase;
  private final int group;
  private final WitnessSet set;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);
  private List<LocalWitness> hosts = List.of();
  private Map<LocalWitness, String> nodes = Map.of();
  private List<Neighbour> neighbours = List.of();

  /** The mark that the shard was opened with. */
  private CommitMark found = CommitMark.NONE;

  private long openedAtMs;
  private long round;
  private long heardRound;
  private boolean passesOn;
  private boolean trusted;
  private boolean tooFew;

  LocalWitnesses(Shard shard, CommitMarkGossip exchange, CommitHistory history, Runnable attend) {
    this.shard = shard;
    this.exchange = exchange;
    this.history = history;
    this.region = shard.host().cluster().storeTrust().databaseWitnesses();
    this.ofDatabase = shard.host().store().mayFailOverToALateCopy();
    this.group = Store.groupOf(shard.number(), shard.host().store().groups());
    this.set =
        new WitnessSet(
            shard,
            () -> {
              regroup();
              attend.run();
            });
  }

  boolean ofDatabase() {
    return ofDatabase;
  }

  void restoreNames(byte[] stored) {
    set.restore(stored);
  }

  void opened() {
    found = history.committed();
    openedAtMs = nowMs();
  }

  /**
   * Half of them have run since they were told any mark, or the store is no longer vouched for. A
   * database's last owner may have died before its last batch was witnessed, so that is saved too.
   */
  boolean mostAnswered() {
    long silent = current().stream().filter(it -> it.ofRegion && !it.answered).count();
    return (silent == 0 || 2 * silent < exchange.witnessCount())
        && (!ofDatabase || witnessed(found, 1));
  }

  /** All are worth a short wait, since those that answer first may have forgotten. */
  boolean enoughAnswered() {
    return mostAnswered() && allAnswered();
  }

  boolean allAnswered() {
    return current().stream().allMatch(it -> it.answered);
  }

  /** Whether those of its set that are members could not end a round. */
  boolean tooFew() {
    return tooFew;
  }

  /** Has {@link #attend} ask them whether they know of a later mark. */
  long beginRound() {
    return ++round;
  }

  /** Whether most have saved the mark, and have answered that round or a later one. */
  boolean witnessed(CommitMark mark, long asked) {
    return heardRound >= asked
        && (mark.equals(CommitMark.NONE) || set.most(is(it -> !mark.isAfter(it.saved))));
  }

  /** Has {@link #attend} tell them that they may vouch for a database by this shard's marks. */
  void passOnMark() {
    passesOn = ofDatabase;
  }

  /** Lets {@link #attend} change the set, which is a write. */
  void trust() {
    trusted = ofDatabase;
  }

  /** Has the lane look again at what waits for this shard's witnesses. */
  void wakeLane() {
    if (ofDatabase) {
      shard.pipeline().witnessed();
    }
  }

  /** Has {@link #attend} run a turn once they all hold the mark of what is confirmed by now. */
  void await(Runnable then) {
    waiters.add(new Waiter(history.committed(), then));
  }

  /** Sends what is due, and returns whether anything is left to do. */
  boolean attend() {
    boolean unfinished = ofDatabase && attendToSet();
    for (Neighbour it : current()) {
      if (lags(it)) {
        unfinished = true;
        if (nowMs() >= it.nextNoteMs
            || (ofDatabase && (round > it.askedRound || markFor(it).isAfter(it.told)))
            || trusts(it) != it.toldOfTrust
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

  void heard(CommitMarkMessage answer) {
    CommitMark taken = answer.sender().committed();
    CommitMark held = answer.receiver().committed();
    for (Neighbour it : neighbours) {
      if (it.question == answer.answers()) {
        it.answered = true;
        it.answeredRound = Math.max(it.answeredRound, answer.round());
        it.blank = held.orLater(taken).equals(CommitMark.NONE);
        it.shown = it.shown.orLater(held).orLater(taken);
        it.knowsOfTrust |= answer.trusted();
        it.holds = it.holds.orLater(taken);
        it.saved = answer.onDisk() ? it.saved.orLater(taken) : it.saved;
        if (ofDatabase && taken.equals(CommitMark.NONE) && held.equals(it.shown)) {
          it.told = CommitMark.NONE;
        }
      }
    }
  }

  /** Returns whether the set is still to change, or to be heard. */
  private boolean attendToSet() {
    current();
    if (tooFew != lacksMembers()) {
      tooFew = !tooFew;
      region.lacks(shard.number(), tooFew);
    }
    for (Neighbour it : neighbours) {
      long asked = it.answeredRound;
      if (asked > heardRound
          && set.heard(is(other -> other.answeredRound >= asked), is(other -> !other.blank))) {
        heardRound = asked;
      }
    }
    if (set.settledOn(region.preferred())) {
      return tooFew;
    }
    if (trusted
        && !tooFew
        && !shard.host().cluster().storeTrust().stopped()
        && (set.unsaved() || nowMs() - openedAtMs >= KEEP_SET_MS)) {
      shard.run(() -> set.moveTo(region.preferred()));
      regroup();
    }
    return true;
  }

  private boolean lacksMembers() {
    return !set.heard(is(_ -> true), is(it -> !it.blank));
  }

  /** Tests a node by its name. A name that two members bear passes only if both do. */
  private Predicate<String> is(Predicate<Neighbour> test) {
    return node -> {
      boolean any = false;
      for (Neighbour it : neighbours) {
        if (it.node.equals(node)) {
          if (!test.test(it)) {
            return false;
          }
          any = true;
        }
      }
      return any;
    };
  }

  private boolean lags(Neighbour it) {
    return !it.answered
        || trusts(it) != it.knowsOfTrust
        || history.committed().isAfter(ofDatabase ? it.saved : it.holds)
        || round > it.answeredRound;
  }

  private boolean trusts(Neighbour it) {
    return passesOn && it.ofRegion && !withholdsFrom(it);
  }

  /**
   * A mark makes a witness count. So one that has none is given it only by a shard that has since
   * heard from enough others that its database lacks nothing.
   */
  private boolean withholdsFrom(Neighbour it) {
    return ofDatabase && (!it.answered || heardRound < (it.blank ? it.firstRound : 1));
  }

  private CommitMark markFor(Neighbour it) {
    return withholdsFrom(it) ? CommitMark.NONE : history.committed();
  }

  private boolean allHold(CommitMark mark) {
    return neighbours.stream().noneMatch(it -> mark.isAfter(it.holds));
  }

  private void tell(Neighbour it) {
    it.told = markFor(it);
    it.toldOfTrust = trusts(it);
    it.askedRound = round;
    it.nextNoteMs = nowMs() + TELL_EVERY_MS;
    exchange.send(
        it.host,
        CommitMarkMessage.toLocalWitness(
            shard.number(),
            new CommitStamp(shard.epoch(), it.told),
            it.shown,
            it.question,
            round,
            it.toldOfTrust,
            ofDatabase && it.told.isAfter(it.saved)));
  }

  private List<Neighbour> current() {
    if (!hosts.equals(exchange.neighbours(group)) || !nodes.equals(exchange.nodes())) {
      regroup();
    }
    return neighbours;
  }

  private void regroup() {
    hosts = exchange.neighbours(group);
    nodes = exchange.nodes();
    List<LocalWitness> asked = hosts;
    if (ofDatabase) {
      set.assume(region.preferred());
      asked =
          nodes.keySet().stream()
              .filter(it -> hosts.contains(it) || set.contains(nodes.get(it)))
              .toList();
    }
    neighbours = asked.stream().map(this::neighbourAt).toList();
    neighbours.forEach(it -> it.ofRegion = hosts.contains(it.host));
  }

  private Neighbour neighbourAt(LocalWitness host) {
    for (Neighbour it : neighbours) {
      if (it.host.equals(host)) {
        return it;
      }
    }
    String node = nodes.getOrDefault(host, "");
    return new Neighbour(host, node, exchange.nextRun(), ofDatabase ? beginRound() : 0);
  }

  private long nowMs() {
    return shard.host().loop().millis();
  }
}
