package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.call.CallMessage;
import dev.tern.core.directory.RestoreAttempt;
import dev.tern.core.directory.Topology;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Cuts;
import org.jspecify.annotations.Nullable;

/**
 * A task as it sleeps in its actor's header, with all that it would know if it were awake.
 *
 * @param wakeMs on the region's clock
 * @param cut see {@link Cuts#latestHeard}, as of when it fell asleep
 * @param outcome what its callers are told, if only work that it did not await is left
 */
record Sleeper(PackedTask task, long wakeMs, long cut, @Nullable StoredOutcome outcome) {
  /** Disk format 8 kept only the task. It fell asleep before any backup that has a number. */
  private static final long OF_FORMAT_8 = -1;

  static Sleeper fallingAsleep(
      Shard shard, PackedTask task, long wakeMs, @Nullable StoredOutcome outcome) {
    long cut = shard.host().store().cuts() instanceof Cuts it ? it.latestHeard() : Cuts.UNKNOWN;
    return new Sleeper(task, wakeMs, cut, outcome);
  }

  static Sleeper of(byte[] bytes) {
    Input in = new Input(bytes);
    if (in.readBytes().length > 0) {
      return new Sleeper(PackedTask.of(bytes), 0, OF_FORMAT_8, null);
    }
    return new Sleeper(
        PackedTask.of(in.readBytes()),
        in.readVarLong(),
        in.readVarLong(),
        in.readBoolean() ? StoredOutcome.read(in.readBytes()) : null);
  }

  /** It begins with no bytes where a bare task has its mark. */
  byte[] toBytes() {
    Output out = new Output().writeBytes(StoredState.NO_BYTES).writeBytes(task.toBytes());
    out.writeVarLong(wakeMs).writeVarLong(cut).writeBoolean(outcome != null);
    return (outcome == null ? out : out.writeBytes(outcome.toBytes())).toBytes();
  }

  Answer answerTo(CallMessage.Call repeat, Shard shard) {
    if (repeat.method() != task.mark().method()) {
      return StoredOutcome.OTHER_METHOD;
    }
    return outcome != null && !outcome.outdatedIn(shard.host().cluster().topology().era())
        ? outcome.answer()
        : AsleepAnswer.to(repeat, wakeMs - shard.host().regionClock().nowMs());
  }

  /**
   * The era in which a record of its log is still true: the present one, unless a restore may have
   * taken back something that it heard.
   */
  int eraOf(StoredOutcome record, Topology now, int actorsEra) {
    boolean mayBeUndone =
        now.regions().stream()
            .map(Topology.Region::restore)
            .anyMatch(it -> it.era() > record.era() && mayBeUndoneBy(it, actorsEra));
    return mayBeUndone ? record.era() : now.era();
  }

  /** One that a restore has put back was in a backup, so only an older one beside that can. */
  private boolean mayBeUndoneBy(RestoreAttempt restore, int actorsEra) {
    boolean mayFollowBackup =
        restore.cut() == RestoreAttempt.BEFORE_ALL_CUTS || cut >= restore.cut();
    return restore.era() != actorsEra
        ? mayFollowBackup
        : mayFollowBackup
            && restore.backups().size() > 1
            && restore.cut() > RestoreAttempt.BEFORE_ALL_CUTS
            && cut != Cuts.UNKNOWN;
  }
}
