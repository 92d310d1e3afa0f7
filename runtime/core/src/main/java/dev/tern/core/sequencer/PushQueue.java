package dev.tern.core.sequencer;

import dev.tern.core.ActorId;
import dev.tern.core.link.HostLink;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Ahead;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Step;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.LinkFlow;
import dev.tern.core.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The pushes for one copy that have yet to leave. Those that have had to wait leave as one, so a
 * thin link carries fewer, and no state that a later one replaces. It goes on by itself once its
 * sequencer is at rest.
 */
final class PushQueue extends LinkFlow {
  /** Beyond either, further pushes join the last while the gate holds it. */
  private static final int MOST_PUSHES = 64;

  private static final int MOST_BYTES = 2 << 20;

  private static final int NEWS_HELD_MS = 300;

  enum Kind {
    /** It has no verdicts, so it may wait for an unwatched copy to acknowledge the one before. */
    NEWS,
    PROMPT,
    /** It brings all that the copy has not acknowledged. */
    CATCH_UP
  }

  /** {@code begun} says that some of its verdicts have gone ahead. */
  private record Queued(long serial, long madeAtMs, Kind kind, Push push, boolean begun) {}

  private final List<Queued> queue = new ArrayList<>(1);
  private long serial;

  /**
   * The versions that have left, and that the copy had when it last said that nobody watches it.
   */
  private long sentVersion = CopyProgress.UNKNOWN;

  private long unwatchedAtVersion = Long.MAX_VALUE;
  private long heldUntilMs = Long.MAX_VALUE;

  PushQueue(Shard shard, ActorId id) {
    super(shard, id, true);
  }

  /** Takes a push that rests on the open batch. */
  void add(Push push, Kind kind) {
    joinCleared();
    long added = ++serial;
    Queued next = new Queued(added, shard.host().loop().millis(), kind, push, false);
    if (queue.size() > 1 && queue.getLast().serial() > cleared() && isLong()) {
      next = join(queue.removeLast(), next);
      if (link() instanceof HostLink link) {
        link.noteLate(this);
      }
    }
    queue.add(next);
    shard.afterCommit(() -> release(added));
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  void clear() {
    queue.clear();
    heldUntilMs = Long.MAX_VALUE;
  }

  /** Whether the copy has yet to be sent what may well make up for any gap that it reports. */
  boolean isCatchingUp() {
    return queue.stream().anyMatch(it -> it.kind() == Kind.CATCH_UP)
        || (link() instanceof HostLink link && link.isCutting(this));
  }

  /** Whether deltas have piled up to more than a snapshot would be. */
  boolean outweighs(int stateBytes) {
    for (Queued each : queue) {
      if (each.push().steps().size() > 1 && stepBytes(each.push().steps()) > stateBytes) {
        return true;
      }
    }
    return false;
  }

  void acknowledged(long cachedVersion, boolean watched) {
    unwatchedAtVersion = watched ? Long.MAX_VALUE : cachedVersion;
    wake();
  }

  @Override
  public long newsSinceMs() {
    boolean held = heldUntilMs != Long.MAX_VALUE;
    return queue.isEmpty() || held || isAbandoned() ? Long.MAX_VALUE : queue.getFirst().madeAtMs();
  }

  @Override
  public int nextBytes() {
    if (queue.isEmpty() || queue.getFirst().serial() > cleared()) {
      return 0;
    }
    joinCleared();
    if (isHeld()) {
      return 0;
    }
    Push push = queue.getFirst().push();
    int pages = pagesThatFit(push.verdicts());
    int bytes = 1 + pageBytes(push.verdicts().subList(0, pages));
    return pages < push.verdicts().size()
        ? bytes
        : bytes + stepBytes(push.steps()) + push.keys().sizeBytes();
  }

  @Override
  protected ShardMessage next() {
    Queued first = queue.getFirst();
    Push push = first.push();
    List<byte[]> verdicts = push.verdicts();
    int pages = pagesThatFit(verdicts);
    if (pages == verdicts.size()) {
      queue.removeFirst();
      sentVersion = push.version();
      return push;
    }
    Push rest =
        push.with(push.steps(), verdicts.subList(pages, verdicts.size()), push.keys(), false);
    queue.set(0, new Queued(first.serial(), first.madeAtMs(), first.kind(), rest, true));
    return new Ahead(id, verdicts.subList(0, pages));
  }

  static int stepBytes(List<Step> steps) {
    int bytes = 0;
    for (Step step : steps) {
      bytes += step.bytes().length;
    }
    return bytes;
  }

  private void joinCleared() {
    // Joined without end, a push whose verdicts go ahead might never get to its state.
    int at = !queue.isEmpty() && queue.getFirst().begun() ? 1 : 0;
    while (at + 1 < queue.size() && queue.get(at + 1).serial() <= cleared()) {
      queue.set(at, join(queue.get(at), queue.remove(at + 1)));
    }
  }

  private boolean isHeld() {
    if (queue.getFirst().kind() != Kind.NEWS
        || unwatchedAtVersion >= sentVersion
        || shard.lease().ending()) {
      heldUntilMs = Long.MAX_VALUE;
      return false;
    }
    long nowMs = shard.host().loop().millis();
    if (heldUntilMs == Long.MAX_VALUE) {
      shard.host().stats().add(HostStats.Event.PUSH_HELD);
      heldUntilMs = nowMs + NEWS_HELD_MS;
      shard.schedule(NEWS_HELD_MS, this::wake);
    } else if (nowMs >= heldUntilMs) {
      unwatchedAtVersion = Long.MAX_VALUE;
      heldUntilMs = Long.MAX_VALUE;
    }
    return heldUntilMs != Long.MAX_VALUE;
  }

  private boolean isLong() {
    long bytes = 0;
    for (Queued each : queue) {
      bytes += stepBytes(each.push().steps());
    }
    return queue.size() >= MOST_PUSHES || bytes > MOST_BYTES;
  }

  /** A push that does not follow on has all the steps and keys that the copy may lack. */
  private static Queued join(Queued earlier, Queued later) {
    Push before = earlier.push();
    Push push = later.push();
    boolean whole = later.kind() == Kind.CATCH_UP;
    long baseVersion =
        push.steps().isEmpty() ? push.version() : push.steps().getFirst().baseVersion();
    boolean followsOn = !whole && baseVersion == before.version();
    Push joined =
        push.with(
            followsOn ? concat(before.steps(), push.steps()) : push.steps(),
            whole ? push.verdicts() : concat(before.verdicts(), push.verdicts()),
            followsOn ? before.keys().followedBy(push.keys()) : push.keys(),
            before.heavy());
    Kind kind = earlier.kind().compareTo(later.kind()) > 0 ? earlier.kind() : later.kind();
    return new Queued(later.serial(), earlier.madeAtMs(), kind, joined, false);
  }

  private int pagesThatFit(List<byte[]> pages) {
    int count = 0;
    for (int left = shard.host().thresholds().pushBytes(); count < pages.size() && left > 0; ) {
      left -= pages.get(count++).length;
    }
    return count;
  }

  private static int pageBytes(List<byte[]> pages) {
    int bytes = 0;
    for (byte[] page : pages) {
      bytes += page.length;
    }
    return bytes;
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
