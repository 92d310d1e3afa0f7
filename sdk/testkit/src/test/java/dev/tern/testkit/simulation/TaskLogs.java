package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.WallClocks;
import dev.tern.core.state.StoredState;
import dev.tern.testkit.cluster.SimRegion;
import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Reads what tasks have stored, and rewrites a log in the store of a region that is down. */
final class TaskLogs {
  private static final int HAS_DIGEST = 0x40;
  private static final int OF_FORMAT_9 = 0x88;

  private TaskLogs() {}

  /** Leaves the steps of a task with an idempotency key as disk format 6 had them. */
  static void takeOutDigests(SimRegion region, ActorId actor, CallId task) {
    rewrite(region, actor, task, TaskLogs::withoutDigest);
  }

  /** Also leaves one step as an older build did if its answers were too large: without them. */
  static void takeOutAnswers(SimRegion region, ActorId actor, CallId task, int ofStep) {
    takeOutDigests(region, actor, task);
    rewrite(region, actor, task, (step, index) -> index == ofStep ? withoutAnswers(step) : step);
  }

  /** Counts the ids of tasks' updates in an actor's stored header. */
  static long outcomesInHeader(SimRegion region, ActorId actor) {
    byte[] header =
        region
            .store()
            .peek(actor.shard(), StoreKeys.image(StoreKeys.Role.HOME, actor))
            .map(it -> StoredState.load(it).header())
            .orElse(StoredState.NO_BYTES);
    return IntStream.rangeClosed(0, header.length - Long.BYTES)
        .filter(at -> new CallId(true, new Input(header, at, Long.BYTES).readLong(), 0).awaited())
        .count();
  }

  private static byte[] withoutAnswers(byte[] stored) {
    Input step = new Input(stored);
    skipAnswersAndFingerprint(step);
    return new Output()
        .writeVarLong(0)
        .writeLong(0)
        .writeRaw(Arrays.copyOfRange(stored, step.position(), stored.length))
        .toBytes();
  }

  private static void skipAnswersAndFingerprint(Input step) {
    for (int heard = step.readCount(); heard > 0; heard--) {
      step.readVarInt();
      AnswerCodec.read(step);
      step.readBoolean();
    }
    step.readLong();
  }

  private static void rewrite(
      SimRegion region, ActorId actor, CallId task, BiFunction<byte[], Integer, byte[]> change) {
    long seed = 0;
    int index = 0;
    while (region.store().peek(actor.shard(), keyOf(actor, task, seed, index)).orElse(null)
        instanceof byte[] row) {
      byte[] key = keyOf(actor, task, seed, index);
      StoredOutcome stored = StoredOutcome.read(row);
      byte[] step = requireNonNull(((Answer.Confirmed) stored.answer()).result());
      seed = index == 0 ? new Input(step).readLong() : seed;
      Answer old = new Answer.Confirmed(0, change.apply(step, index++));
      region
          .store()
          .poke(
              actor.shard(),
              key,
              new StoredOutcome(stored.keptAtS(), stored.method(), old, 0, stored.term())
                  .toBytes());
    }
    assertThat(index).isPositive();
  }

  static byte[] withoutDigest(byte[] stored, int index) {
    Input step = new Input(stored);
    if (index == 0) {
      step.skip(2 * Long.BYTES);
      step.readVarInt();
    }
    skipAnswersAndFingerprint(step);
    step.readVarInt();
    WallClocks.Reading.read(step);
    step.readVarLong();
    boolean isAmendment = step.readCount() > 0;
    if (isAmendment) {
      return stored;
    }
    byte[] old = Arrays.copyOf(stored, step.position() + 1);
    old[step.position()] &= ~(HAS_DIGEST | OF_FORMAT_9);
    return old;
  }

  private static byte[] keyOf(ActorId actor, CallId task, long seed, int index) {
    Output name = new Output().writeLong(seed).writeInt(index);
    task.write(name);
    return StoreKeys.outcome(actor, 0, CallId.digestOf(name.toBytes()));
  }
}
