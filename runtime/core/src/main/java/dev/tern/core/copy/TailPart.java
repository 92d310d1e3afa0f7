package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.state.RecordedUpdate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive updates of one of a journal's batches, as a neighbour holds them.
 *
 * @param base for those of a {@link StorelessCopy}, where it took the journal to end; otherwise
 *     {@link #OF_A_LOADED_COPY}
 * @param marks the positions to which they raise their streams' marks
 * @param answers those of the named ones, which a repeat is given again
 * @param stamps those of tasks, whose holds on their keys must be journaled with them
 * @param pooled the keys of the pooled ones, likewise
 */
record TailPart(
    ActorId actor,
    UpdateBatch updates,
    long base,
    List<StreamPosition> marks,
    List<Answer> answers,
    List<Stamp> stamps,
    List<KeyPage.Entry> pooled) {
  static final long OF_A_LOADED_COPY = -1;

  record Stamp(CallId key, TaskKeyStamp stamp) {
    static Stamp read(Input in) {
      return new Stamp(CallId.read(in), new TaskKeyStamp(in.readLong()));
    }

    void write(Output out) {
      key.write(out);
      out.writeLong(stamp.number());
    }
  }

  static TailPart read(byte[] bytes) {
    UpdateBatch updates = UpdateBatch.of(bytes);
    Input in = updates.trailer();
    return new TailPart(
        ActorId.read(in),
        updates,
        in.readLong(),
        in.readList(StreamPosition::read),
        in.readList(AnswerCodec::read),
        in.readList(Stamp::read),
        in.readList(KeyPage.Entry::read));
  }

  /** Gives {@code append} in order what each part has beyond the journal's end. */
  static void forEachThatFollows(Journal journal, List<TailPart> parts, Consumer<TailPart> append) {
    long stored = journal.accepted();
    List<TailPart> inOrder =
        parts.stream()
            .filter(it -> it.base() == OF_A_LOADED_COPY || it.base() == stored)
            .sorted(Comparator.comparingLong(it -> it.updates().first()))
            .toList();
    for (TailPart part : inOrder) {
      if (part.updates().last() > journal.accepted()) {
        append.accept(part.after(journal.accepted()));
      }
    }
  }

  private TailPart after(long position) {
    UpdateBatch rest = updates.after(position);
    List<CallId> keys = new ArrayList<>();
    rest.forEach((update, _) -> keys.add(update.id()));
    Set<CallId> ids = new HashSet<>(keys);
    keys.removeIf(it -> !it.named());
    return new TailPart(
        actor,
        rest,
        base,
        marks,
        answers.subList(answers.size() - keys.size(), answers.size()),
        stamps.stream().filter(it -> keys.contains(it.key())).toList(),
        pooled.stream().filter(it -> ids.contains(it.number())).toList());
  }

  /** A part being filled. */
  static final class Builder {
    private final UpdateBatch.Builder updates;
    private final long base;
    private final List<StreamPosition> marks = new ArrayList<>(1);
    private final List<Answer> answers = new ArrayList<>(0);
    private final List<Stamp> stamps = new ArrayList<>(0);
    private final List<KeyPage.Entry> pooled = new ArrayList<>(0);

    Builder(long first, long base) {
      this.updates = new UpdateBatch.Builder(first);
      this.base = base;
    }

    long first() {
      return updates.first();
    }

    void add(RecordedUpdate update, @Nullable StreamPosition position, Answer answer) {
      updates.add(update);
      if (position != null && position.mayOvertake()) {
        if (!marks.isEmpty() && marks.getLast().stream() == position.stream()) {
          marks.removeLast();
        }
        marks.add(position);
      }
      if (update.id().named()) {
        answers.add(answer);
      }
    }

    void add(Stamp stamp) {
      stamps.add(stamp);
    }

    void add(KeyPage.Entry key) {
      pooled.add(key);
    }

    byte[] close(ActorId actor) {
      return updates
          .close(
              out -> {
                actor.write(out);
                out.writeLong(base);
                out.writeList(marks, StreamPosition::write).writeList(answers, AnswerCodec::write);
                out.writeList(stamps, Stamp::write).writeList(pooled, KeyPage.Entry::write);
              })
          .bytes();
    }
  }
}
