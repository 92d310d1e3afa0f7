package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.cluster.ClusterMessage.Load;
import dev.tern.core.cluster.ClusterMessage.Released;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns assignments into what this host's {@link ShardHost} must acquire, expect and release. */
final class AssignmentApplier {
  /** How long a new owner waits for the last one's word before it fences anyway. */
  static final long EXPECT_MS = 600;

  private enum State {
    NONE,
    EXPECTED,
    HELD,
    RELEASING
  }

  private final Loop loop;
  private final Network network;
  private final Member self;
  private final ShardHost tenant;
  private final State[] states = new State[Limits.SHARDS];
  private final @Nullable Member[] awaited = new Member[Limits.SHARDS];
  private final long[] expectedIn = new long[Limits.SHARDS];

  /** The word of release can overtake the assignment that it is about. */
  private final long[] releasedIn = new long[Limits.SHARDS];

  /** By when the shard's last owner will have stopped giving tentative answers. */
  private final long[] rivalledUntilMs = new long[Limits.SHARDS];

  /** Those that the assignment gives to this host, until it closes. */
  private final boolean[] wanted = new boolean[Limits.SHARDS];

  private final long[] workAtSample = new long[Limits.SHARDS];
  private final boolean[] sampled = new boolean[Limits.SHARDS];
  private final Map<Address, List<Integer>> toTell = new LinkedHashMap<>();
  private Assignment assignment = Assignment.NONE;
  private long sampledAtMs;
  private boolean closed;

  AssignmentApplier(Loop loop, Network network, Member self, ShardHost tenant) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.tenant = tenant;
    Arrays.fill(states, State.NONE);
    Arrays.fill(rivalledUntilMs, MembershipTimeouts.NEVER);
  }

  void apply(Assignment next) {
    Assignment before = assignment;
    assignment = next;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      wanted[shard] = !closed && self.equals(next.owner(shard));
    }
    boolean expecting = false;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (wanted[shard]) {
        awaitLeases(shard, before);
        take(shard);
        expecting |= expectedIn[shard] == next.number();
      } else {
        giveUp(shard);
      }
    }
    if (expecting) {
      loop.scheduleMs(EXPECT_MS, () -> stopExpecting(next.number()));
    }
  }

  /** Releases every shard, whatever the assignment says, and never takes another. */
  void close() {
    if (!closed) {
      closed = true;
      apply(assignment);
    }
  }

  void released(Released word) {
    for (int shard : word.shards()) {
      releasedIn[shard] = Math.max(releasedIn[shard], word.assignment());
      if (states[shard] == State.EXPECTED && word.assignment() >= expectedIn[shard]) {
        acquire(shard);
      }
    }
  }

  /** Whether nothing is held or still being let go of. */
  boolean empty() {
    return Arrays.stream(states).allMatch(State.NONE::equals);
  }

  long held() {
    return Arrays.stream(states).filter(State.HELD::equals).count();
  }

  boolean servesAll() {
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (wanted[shard] && !tenant.serves(shard)) {
        return false;
      }
    }
    return true;
  }

  /**
   * As {@link ShardHost#newsHeldMs}. Nothing is known of a shard that is not open, and a host that
   * has restarted may still be taken for the owner of some.
   */
  int newsHeldMs() {
    return !closed && assignment.members().contains(self) && servesAll()
        ? tenant.newsHeldMs()
        : ShardHost.ANY_TIME;
  }

  int newsHeldMs(int region, Peer host) {
    return tenant.newsHeldMs(region, host);
  }

  /** The load of each shard that has been served ever since the last sample. */
  List<Load> sample(boolean leaving) {
    long elapsedMs = Math.max(1, loop.millis() - sampledAtMs);
    sampledAtMs = loop.millis();
    List<Load> loads = new ArrayList<>();
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      boolean served = states[shard] == State.HELD && tenant.serves(shard);
      if (served) {
        long work = tenant.work(shard);
        if (sampled[shard]) {
          long perS = Math.max(0, work - workAtSample[shard]) * 1000 / elapsedMs;
          loads.add(
              new Load(
                  shard,
                  perS,
                  leaving && tenant.emptied(shard),
                  leaving ? tenant.obstacle(shard) : ""));
        }
        workAtSample[shard] = work;
      }
      sampled[shard] = served;
    }
    return loads;
  }

  /** Whether another host may still be giving tentative answers for a shard that this one holds. */
  boolean rivalled(int shard) {
    return loop.millis() < rivalledUntilMs[shard] || !assignment.rivals().nodes().isEmpty();
  }

  private void awaitLeases(int shard, Assignment before) {
    long since = assignment.ownedSince().get(shard);
    boolean given = since > before.number();
    if (given && since < assignment.number()) {
      // The assignment that said how long to wait was missed.
      rivalledFor(shard, MembershipTimeouts.UNSURE_MS);
    }
    if (given || states[shard] != State.HELD || !before.rivals().nodes().isEmpty()) {
      rivalledFor(shard, assignment.rivals().leaseMs());
    }
  }

  private void rivalledFor(int shard, long ms) {
    rivalledUntilMs[shard] = Math.max(rivalledUntilMs[shard], loop.millis() + ms);
  }

  private void take(int shard) {
    switch (states[shard]) {
      case NONE -> {
        Member giver = assignment.giver(shard);
        if (giver == null || releasedIn[shard] >= assignment.number()) {
          acquire(shard);
        } else {
          states[shard] = State.EXPECTED;
          awaited[shard] = giver;
          expectedIn[shard] = assignment.number();
          tenant.expect(shard);
        }
      }
      case EXPECTED -> {
        if (!assignment.members().contains(awaited[shard])) {
          acquire(shard);
        }
      }
      case HELD -> acquire(shard);
      case RELEASING -> {} // Taken again once the release ends.
    }
  }

  private void acquire(int shard) {
    states[shard] = State.HELD;
    tenant.acquire(shard, assignment.number(), assignment.ownedSince().get(shard));
  }

  private void stopExpecting(long number) {
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (states[shard] == State.EXPECTED && expectedIn[shard] == number) {
        rivalledFor(shard, MembershipTimeouts.UNSURE_MS - EXPECT_MS);
        acquire(shard);
      }
    }
  }

  private void giveUp(int shard) {
    switch (states[shard]) {
      case NONE -> {
        if (self.equals(assignment.giver(shard))) {
          tellNextOwner(shard);
        }
      }
      case EXPECTED, HELD -> {
        states[shard] = State.RELEASING;
        sampled[shard] = false;
        tenant.release(shard, () -> letGo(shard));
      }
      case RELEASING -> {}
    }
  }

  private void letGo(int shard) {
    states[shard] = State.NONE;
    if (wanted[shard]) {
      acquire(shard);
    } else {
      tellNextOwner(shard);
    }
  }

  private void tellNextOwner(int shard) {
    Member next = assignment.owner(shard);
    if (next == null || next.equals(self)) {
      return;
    }
    if (toTell.isEmpty()) {
      long number = assignment.number();
      loop.execute(() -> tell(number));
    }
    toTell.computeIfAbsent(next.address(), _ -> new ArrayList<>()).add(shard);
  }

  private void tell(long number) {
    toTell.forEach((owner, shards) -> network.peer(owner).send(new Released(number, shards)));
    toTell.clear();
  }
}
