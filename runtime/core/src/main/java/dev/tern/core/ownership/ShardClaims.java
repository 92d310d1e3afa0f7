package dev.tern.core.ownership;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Result;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's claims of names. It stores the position of the last that it acted on, by which it can
 * tell the {@link DirectoryCheck} whether the log has them all.
 */
public final class ShardClaims {
  /** Longer than a caller goes on retrying. */
  private static final int SOUGHT_FOR_MS = 5_000;

  private static final int MOST_SOUGHT = 256;

  private final Shard shard;

  /** When the other regions were first asked for a name, the oldest first. */
  private final SequencedMap<ActorId, Long> sought = new LinkedHashMap<>(0);

  /** The latest that this epoch has stored. */
  private ClaimPosition stored = ClaimPosition.NONE;

  /** What earlier epochs stored, once that has been read. */
  private @Nullable ClaimPosition found;

  private int answersBegun;
  private boolean answering;
  private long answeredRound;

  ShardClaims(Shard shard) {
    this.shard = shard;
    shard.read(
        StoreKeys.claimPosition(),
        value -> found = value.map(Input::new).map(ClaimPosition::read).orElse(ClaimPosition.NONE));
  }

  /** Says what can be said of a name that is not in memory, in case the store is away. */
  public void answerWithoutStore(int asker, ShardMessage.Glance glance) {
    ClaimPosition last = stored.equals(ClaimPosition.NONE) ? found : stored;
    if (last != null && glance.actor().birthRegion() == 0 && shard.lease().held()) {
      shard.send(asker, new ShardMessage.LastClaim(glance.actor(), last));
    }
  }

  /**
   * A grant that was asked for before an answer to the check is dropped: it may be from the part of
   * the log that was lost, and the answer did not count it.
   */
  public void claim(ActorId actor, int region, Consumer<Result<Claim>> done) {
    int begunBefore = answersBegun;
    shard
        .host()
        .directory()
        .claim(
            actor,
            region,
            result -> {
              if (answersBegun == begunBefore) {
                done.accept(result);
              } else {
                shard.host().stats().add(HostStats.Event.CLAIM_DROPPED);
                done.accept(new Result.Failed<>(DirectoryCheck.UNFINISHED));
              }
            });
  }

  /**
   * Notes that the other regions are being asked for a name, and says since when they have been.
   */
  long soughtSinceMs(ActorId actor, long nowMs) {
    while (sought.size() >= MOST_SOUGHT
        || (!sought.isEmpty() && nowMs - sought.firstEntry().getValue() > SOUGHT_FOR_MS)) {
      sought.pollFirstEntry();
    }
    return sought.computeIfAbsent(actor, _ -> nowMs);
  }

  /** Call this in the turn that writes what rests on the position. */
  public void store(ClaimPosition position) {
    if (!position.precedes(stored)) {
      stored = position;
      Output value = new Output();
      position.write(value);
      shard.put(StoreKeys.claimPosition(), value.toBytes());
    }
  }

  /**
   * Answers a check that awaits this shard, unless that is under way. A shard whose own store may
   * have gone back cannot speak for its names.
   */
  public void answer(DirectoryCheck check, NameRefills refills) {
    if (answering
        || answeredRound == check.round()
        || !check.awaits(shard.host().cluster().region(), shard.number())
        || !shard.witnesses().trusted()) {
      return;
    }
    answering = true;
    answersBegun++;
    shard.afterCommit(
        () -> shard.read(StoreKeys.claimPosition(), value -> compare(value, check, refills)));
  }

  /** A shard with no position may have names from an older format, or from a region that went. */
  private void compare(Optional<byte[]> value, DirectoryCheck check, NameRefills refills) {
    if (value.isPresent() && check.holds(ClaimPosition.read(new Input(value.get())))) {
      report(check.round());
      return;
    }
    refills.add(
        shard,
        check.round(),
        end -> {
          if (end.round() != check.round()) {
            answering = false;
            return;
          }
          if (end.claims() > 0) {
            store(end);
          }
          report(check.round());
        });
  }

  private void report(long round) {
    CheckAnswer answer =
        new CheckAnswer.ShardChecked(round, shard.host().cluster().region(), shard.number());
    shard
        .host()
        .directory()
        .answer(
            answer,
            result -> {
              answering = false;
              answeredRound = result instanceof Result.Ok ? round : answeredRound;
            });
  }
}
