package dev.tern.core.cluster;

import dev.tern.core.Check;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Judges which of a region's nodes are much slower than their peers, by each one's {@link
 * Loop#lagMicros}. At least half of those that are heard are always sound, so nothing follows from
 * all being slow. It decides only where work goes. See journal/slow-machines.md.
 */
public final class SlowNodes {
  /** A node's states, from the best to the worst. */
  public enum State {
    SOUND,
    /** It was slow a moment ago. It keeps what it has, and is given nothing by choice. */
    RECOVERING,
    /** Its work should leave it. */
    SLOW
  }

  /**
   * A node is slow from twice the median lag and this much more, and down to half that excess. A
   * machine with this lag takes twice as long to commit as one with none.
   */
  private static final int MARGIN_MICROS = 300;

  /** When all machines slow down together, some say so this much sooner than others. */
  private static final long PATIENCE_MS = 1500;

  /** Doubled for each relapse, since a machine may seem well only because it has no work. */
  private static final long RECOVERY_MS = 20_000;

  private static final int MOST_DOUBLINGS = 3;

  /**
   * A move leaves a shard's actors cold for half a minute, and most spells of slowness are shorter.
   * So shards leave only once a node's excess lag adds up to this: after 2 s of 15 ms, or 40 s of 1
   * ms.
   */
  private static final double WORTH_LEAVING = 30e6;

  private static final long FRESH_MS = 3000;
  private static final long REMEMBERED_MS = 600_000;
  private static final double USUAL_OVER_MS = 60_000;

  private static final class Node {
    State state = State.SOUND;
    int lagMicros;
    double usualLagMicros;

    /**
     * Its lag beyond the median, summed over about the last minute, in microseconds times
     * milliseconds.
     */
    double excess;

    long heardAtMs;
    long wellAtMs;
    long slowAtMs;
    int spells;

    long recoversAtMs() {
      return slowAtMs + (RECOVERY_MS << Math.min(spells - 1, MOST_DOUBLINGS));
    }
  }

  private final Map<Address, Node> nodes = new TreeMap<>(Member.ADDRESS_ORDER);
  private long judgedAtMs = MembershipTimeouts.NEVER;

  /** Takes a node's lag, from any of its loops. */
  public void heard(Address loop, int lagMicros, long nowMs) {
    Node node = nodes.get(Member.processOf(loop));
    if (node == null) {
      node = new Node();
      node.usualLagMicros = lagMicros;
      node.heardAtMs = nowMs;
      node.wellAtMs = nowMs;
      nodes.put(Member.processOf(loop), node);
    }
    double weight = Math.min(1, (nowMs - node.heardAtMs) / USUAL_OVER_MS);
    node.usualLagMicros += (lagMicros - node.usualLagMicros) * weight;
    node.lagMicros = lagMicros;
    node.heardAtMs = nowMs;
  }

  /** Brings the states up to date. A silent node stays as it was. */
  public void judge(long nowMs) {
    nodes.values().removeIf(it -> nowMs - it.heardAtMs > REMEMBERED_MS);
    List<Node> heard =
        nodes.values().stream()
            .filter(it -> nowMs - it.heardAtMs < FRESH_MS)
            .sorted(Comparator.comparingInt(it -> it.lagMicros))
            .toList();
    if (heard.isEmpty()) {
      return;
    }
    long medianMicros = heard.get((heard.size() - 1) / 2).lagMicros;
    long sinceMs = Math.min(nowMs - judgedAtMs, FRESH_MS);
    judgedAtMs = nowMs;
    for (Node node : heard) {
      node.excess +=
          (Math.max(0, node.lagMicros - medianMicros) - node.excess / USUAL_OVER_MS) * sinceMs;
      judge(node, medianMicros, nowMs);
    }
    heard.stream()
        .filter(it -> it.state == State.RECOVERING)
        .sorted(Comparator.comparingLong(Node::recoversAtMs))
        .limit(Math.max(0, soundLacking(heard)))
        .forEach(it -> it.state = State.SOUND);
    Check.that(soundLacking(heard) <= 0, "most nodes are held to be slower than most");
  }

  private static void judge(Node node, long medianMicros, long nowMs) {
    long allowedMicros = (medianMicros + MARGIN_MICROS) / (node.state == State.SLOW ? 2 : 1);
    boolean well = node.lagMicros - medianMicros <= allowedMicros;
    node.wellAtMs = well ? nowMs : node.wellAtMs;
    if (nowMs - node.wellAtMs >= PATIENCE_MS) {
      if (node.state == State.SOUND) {
        node.spells = nowMs - node.slowAtMs < REMEMBERED_MS ? node.spells + 1 : 1;
      }
      node.state = State.SLOW;
      node.slowAtMs = nowMs;
    } else if (node.state != State.SOUND) {
      node.state = nowMs < node.recoversAtMs() ? State.RECOVERING : State.SOUND;
    }
  }

  private static long soundLacking(List<Node> heard) {
    return Math.ceilDiv(heard.size(), 2)
        - heard.stream().filter(it -> it.state == State.SOUND).count();
  }

  public State state(Address loop) {
    return nodes.get(Member.processOf(loop)) instanceof Node node ? node.state : State.SOUND;
  }

  /** Whether it is slow, and has cost its calls more than moving their shards would. */
  boolean worthLeaving(Address loop) {
    return nodes.get(Member.processOf(loop)) instanceof Node node
        && node.state == State.SLOW
        && node.excess >= WORTH_LEAVING;
  }

  /** Its lag over the last minute or so, which says best whether it will stay sound. */
  public double usualLagMicros(Address loop) {
    return nodes.get(Member.processOf(loop)) instanceof Node node ? node.usualLagMicros : 0;
  }
}
