package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.cluster.ClusterMessage.Trust;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * For which shards a host vouches that the region's database has not gone back. A database knows of
 * no cold starts, so the hosts go by their own, and learn from each other.
 *
 * <p>A host that starts knows nothing, and one that has lost touch with most of its region no
 * longer vouches, since those others may be coming back on old disks. Nor does one that finds most
 * of the {@link LocalWitness}es gone at once, and their marks with them; nor one that was paused,
 * and may have missed a mark. Its word counts again after a {@link RestartCheck}.
 *
 * <p>Each shard is vouched for by itself, since a host abroad holds the marks of its own shards
 * only.
 */
final class HostVouching {
  private final Loop loop;
  private final ClusterView view;
  private final BooleanSupplier isolated;
  private final BooleanSupplier forgotten;
  private final Runnable doubted;
  private final RestartCheck restartCheck;
  private final BitSet vouched = new BitSet();
  private final long[] vouchedAtMs = new long[Limits.SHARDS];

  /** The shards that this host has opened. */
  private final BitSet opened = new BitSet();

  /** Those of which, as a witness, it holds a mark from an epoch that was trusted. */
  private final BitSet held = new BitSet();

  private List<LocalWitness> nodes = List.of();
  private long attendedAtMs = Long.MAX_VALUE;
  private boolean lapsedOnce;

  /**
   * @param doubted is told whenever the host takes back its word
   */
  HostVouching(
      Loop loop,
      LocalWitness self,
      ClusterView view,
      BooleanSupplier isolated,
      BooleanSupplier forgotten,
      Runnable doubted) {
    this.loop = loop;
    this.view = view;
    this.isolated = isolated;
    this.forgotten = forgotten;
    this.doubted = doubted;
    this.restartCheck = new RestartCheck(self);
  }

  boolean vouchesFor(int shard) {
    return vouched.get(shard);
  }

  boolean vouchesForAll() {
    return vouched.cardinality() == Limits.SHARDS;
  }

  BitSet vouched() {
    return (BitSet) vouched.clone();
  }

  long vouchedAtMs(int shard) {
    return vouchedAtMs[shard];
  }

  private void vouchForAll() {
    vouchFor(unvouched());
  }

  void vouchFor(int shard) {
    if (!vouched.get(shard)) {
      attendedAtMs = Math.min(attendedAtMs, loop.millis());
      vouched.set(shard);
      restartCheck.settle(shard);
      vouchedAtMs[shard] = loop.millis();
    }
  }

  private void vouchFor(BitSet shards) {
    shards.stream().forEach(this::vouchFor);
  }

  private BitSet unvouched() {
    BitSet rest = vouched();
    rest.flip(0, Limits.SHARDS);
    return rest;
  }

  void opens(int shard) {
    opened.set(shard);
  }

  boolean waits() {
    return opened.intersects(unvouched());
  }

  void holdsMarkOf(int shard) {
    held.set(shard);
  }

  /** See {@link RestartCheck#question}. */
  long question() {
    return restartCheck.question();
  }

  List<Address> unheard(int most) {
    return restartCheck.unheard(most);
  }

  /**
   * Takes a new assignment, and returns whether the other witnesses should be asked for their word.
   *
   * @param before the witnesses until now
   * @param isWitness whether this host is one from now on
   */
  boolean assigned(List<LocalWitness> before, boolean isWitness) {
    Assignment latest = view.assignment();
    long left = before.stream().filter(it -> it.isIn(latest)).count();
    if (!alone() && 2 * left < before.size()) {
      lapse();
    }
    nodes = LocalWitness.ofEveryNode(latest);
    if (!isWitness) {
      held.clear();
    }
    return !alone() && left < before.size() && dropHearsay();
  }

  /** The lost witness may have been the last to hold a mark. If another does, it will say so. */
  private boolean dropHearsay() {
    int before = vouched.cardinality();
    vouched.and(held);
    if (vouched.cardinality() == before) {
      return false;
    }
    lapsedOnce = true;
    doubted.run();
    return true;
  }

  /** Returns whether the sender should be told what this host knows. */
  boolean heard(Trust theirs) {
    noticeAbsence();
    boolean fresh = question() == 0 || theirs.answers() == question();
    // One that is behind may not know that the witnesses are gone.
    boolean heeded = fresh && theirs.assignment() >= view.assignment().number();
    if (heeded) {
      vouchFor(theirs.vouched());
    }
    if (fresh) {
      restartCheck.answered(new LocalWitness(theirs.from(), theirs.run()));
      vouchFor(restartCheck.regained(view.assignment()));
    }
    return theirs.question() != 0 || (heeded && !vouched.equals(theirs.vouched()));
  }

  /**
   * Call it at every heartbeat.
   *
   * @param founded whether this host saw the database blank, and has waited for the other regions
   */
  void attend(boolean founded) {
    noticeAbsence();
    attendedAtMs = loop.millis();
    if (alone()) {
      vouchForAll();
    } else if (isolated.getAsBoolean()) {
      lapse();
    } else if (founded && !lapsedOnce) {
      vouchForAll();
    } else {
      vouchFor(restartCheck.regained(view.assignment()));
    }
  }

  void noticeAbsence() {
    boolean slept = attendedAtMs < loop.millis() - MembershipTimeouts.ISOLATED_MS;
    if (!alone() && (slept || (!vouched.isEmpty() && forgotten.getAsBoolean()))) {
      attendedAtMs = loop.millis();
      lapse();
    }
  }

  private boolean alone() {
    return view.topology().othersThan(view.region()).length == 0;
  }

  private void lapse() {
    restartCheck.begin(vouched, nodes);
    lapsedOnce = true;
    if (!vouched.isEmpty()) {
      vouched.clear();
      doubted.run();
    }
  }
}
