package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.effects.TaskStarter;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.StoredState;
import dev.tern.core.task.StepRecord.Origin;
import dev.tern.core.task.StepRecord.Vintage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * A task with its whole log, as it sleeps in its actor's header, or as a letter starts it.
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

  /** Its one step says nothing of its calls. */
  static PackedTask startedBy(Send letter, Shard shard, long generation) {
    Origin origin = Origin.drawnBy(shard.host());
    InDoubtUpdate now =
        new InDoubtUpdate(shard.host().cluster().region(), generation, shard.clockS());
    StepRecord first =
        new StepRecord(
            origin,
            TaskStep.ofOutcomes(List.of(), now),
            Vintage.QUICK_ARRAYS,
            letter.withArguments(StoredState.NO_BYTES),
            null,
            null);
    CallId id = CallId.namedOrRandom(null, shard.host().loop().random());
    Function<Answer, StoredOutcome> lasting =
        it -> new StoredOutcome(0, letter.method(), it, 0, StoredOutcome.Term.LASTING);
    Map<CallId, StoredOutcome> records = new LinkedHashMap<>(2);
    records.put(StepRecord.recordId(id, 0, 0), lasting.apply(first.toAnswer(shard)));
    byte[] inMark = letter.arguments();
    if (inMark.length > TaskMark.MOST_ARGUMENT_BYTES) {
      records.put(
          StepRecord.recordId(id, 0, StepRecord.ARGUMENTS),
          lasting.apply(new Answer.Confirmed(0, inMark)));
      inMark = null;
    }
    TaskName name = new TaskName(letter.to(), 0, id);
    long dateMs = shard.forgotten().dateMs();
    return new PackedTask(
        new TaskMark(name, letter.method(), 0, letter.player(), dateMs, origin.wallMs(), inMark, 0),
        records);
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

  /** Adds the log to the open batch, as if each record had just been written in some era. */
  void unpack(
      Shard shard, long lateMs, ToIntFunction<StoredOutcome> eraOf, TaskStarter.Records into) {
    records.forEach(
        (id, it) -> into.keepForTask(id, renewed(shard, it, eraOf.applyAsInt(it), lateMs / 1000)));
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
