package dev.tern.core.state;

import dev.tern.core.state.Effect.Send;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What an actor's dead letters weigh, by the method that they were for. It comes off the room of an
 * update that sends more of the same, so one method that keeps failing leaves room for the others.
 * Any player can name a region that has not joined, so letters to those have a room of their own.
 */
public final class FailedSends {
  public static final FailedSends NONE = new FailedSends(0);

  /** A player with so much dead of one method may cause no more letters of it. */
  private static final int SHARE_BYTES = 64 << 10;

  private record Target(int type, int method) {
    static Target of(Send letter) {
      return new Target(letter.to().type(), letter.method());
    }
  }

  private record Share(String player, Target target) {}

  /** All that is dead of each method. */
  private final Map<Target, Long> weights = new HashMap<>();

  /** The same, with no more than {@link #SHARE_BYTES} of any one player's. */
  private final Map<Target, Long> common = new HashMap<>();

  private final Map<Share, Long> shares = new HashMap<>();
  private final Map<String, Long> byPlayer = new HashMap<>();

  private final int regions;
  private long misaddressedBytes;

  /** With none yet, in a cluster that so many regions have joined. */
  public FailedSends(int regions) {
    this.regions = regions;
  }

  public int regions() {
    return regions;
  }

  public long misaddressedBytes() {
    return misaddressedBytes;
  }

  public void add(Send letter, boolean misaddressed) {
    Target target = Target.of(letter);
    long bytes = letter.weightBytes();
    misaddressedBytes += misaddressed ? bytes : 0;
    weights.merge(target, misaddressed ? 0 : bytes, Long::sum);
    if (!letter.player().isEmpty()) {
      byPlayer.merge(letter.player(), bytes, Long::sum);
      long before = shares.merge(new Share(letter.player(), target), bytes, Long::sum) - bytes;
      bytes = Math.clamp(SHARE_BYTES - before, 0, bytes);
    }
    common.merge(target, misaddressed ? 0 : bytes, Long::sum);
  }

  /** For a letter's turn. It is no one player's, since refusing it holds up those behind it. */
  long bytesAgainstLetter(List<Effect> asked) {
    return heaviest(asked, target -> weights.getOrDefault(target, 0L));
  }

  /** For a call. A player bears all of his own dead letters, and only a share of another's. */
  long bytesAgainstCall(List<Effect> asked, String player) {
    return heaviest(
        asked,
        target ->
            shares.getOrDefault(new Share(player, target), 0L) >= SHARE_BYTES
                ? Integer.MAX_VALUE
                : Math.max(common.getOrDefault(target, 0L), byPlayer.getOrDefault(player, 0L)));
  }

  /** The weight for the heaviest method that some effects name, as a letter or as a fallback. */
  private long heaviest(List<Effect> asked, ToLongFunction<Target> weight) {
    long most = 0;
    for (int i = 0; i < asked.size() && !weights.isEmpty(); i++) {
      for (Send link = letterOf(asked.get(i)); link != null; link = link.otherwise()) {
        most = Math.max(most, weight.applyAsLong(Target.of(link)));
        if (misaddressedBytes >= SHARE_BYTES
            && link.otherwise() == null
            && link.to().birthRegion() > regions) {
          return Integer.MAX_VALUE;
        }
      }
    }
    return most;
  }

  private static @Nullable Send letterOf(Effect effect) {
    return switch (effect) {
      case Send it -> it;
      case Effect.Reminder it -> it.letter();
      case Effect.Timer it -> it.letter();
      default -> null;
    };
  }
}
