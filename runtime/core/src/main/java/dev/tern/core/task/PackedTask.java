package dev.tern.core.task;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.effects.TaskStarter;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoredOutcome;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A task with its whole log, as it sleeps in its actor's header. *
 *
 * @param records of the log, by their ids
 */
record PackedTask(TaskMark mark, Map<CallId, StoredOutcome> records) {
  static PackedTask of(byte[] bytes) {
    Input in = new Input(bytes);
    TaskMark mark = TaskMark.of(in.readBytes());
    Map<CallId, StoredOutcome> records = new LinkedHashMap<>();
    while (in.remaining() > 0) {
      records.put(CallId.read(in), StoredOutcome.read(in.readBytes()));
    }
    return new PackedTask(mark, records);
  }

  byte[] toBytes() {
    Output out = new Output().writeBytes(mark.toBytes());
    records.forEach(
        (id, record) -> {
          id.write(out);
          out.writeBytes(record.toBytes());
        });
    return out.toBytes();
  }

  /**
   * Adds the log to the open batch, as if it had just been written. A restore took back nothing of
   * a task that slept through it, just as of a reminder that was not yet due.
   */
  void unpack(Shard shard, long lateMs, boolean mayHaveWoken, TaskStarter.Records into) {
    int era = shard.host().cluster().topology().era();
    records.forEach(
        (id, it) ->
            into.keepForTask(id, renewed(shard, it, mayHaveWoken ? it.era() : era, lateMs / 1000)));
  }

  /** A loss that was accepted in the last {@code lateS} may have taken what the task did next. */
  static StoredOutcome renewed(Shard shard, StoredOutcome it, int era, long lateS) {
    long nowS = shard.clockS();
    boolean predatesLoss =
        lateS > 0 && new StoredOutcome(nowS - lateS, 0, it.answer()).predatesLossIn(shard);
    return new StoredOutcome(
        nowS,
        it.method(),
        it.answer(),
        era,
        0,
        it.term(),
        it.generation(),
        predatesLoss,
        shard.forgotten().dateMs());
  }
}
