package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.state.RecordedUpdate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive updates of one of a journal's batches, as a neighbour holds them.
 *
 * @param marks the positions to which they raise their streams' marks
 * @param answers those of the named ones, which a repeat is given again
 */
record TailPart(
    ActorId actor, UpdateBatch updates, List<StreamPosition> marks, List<Answer> answers) {
  static TailPart read(byte[] bytes) {
    UpdateBatch updates = UpdateBatch.of(bytes);
    Input in = updates.trailer();
    return new TailPart(
        ActorId.read(in),
        updates,
        in.readList(StreamPosition::read),
        in.readList(AnswerCodec::read));
  }

  /** A part being filled. */
  static final class Builder {
    private final UpdateBatch.Builder updates;
    private final List<StreamPosition> marks = new ArrayList<>(1);
    private final List<Answer> answers = new ArrayList<>(0);

    Builder(long first, int lastBytes) {
      this.updates = new UpdateBatch.Builder(first, lastBytes);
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

    byte[] close(ActorId actor) {
      return updates
          .close(
              out -> {
                actor.write(out);
                out.writeList(marks, StreamPosition::write).writeList(answers, AnswerCodec::write);
              })
          .bytes();
    }
  }
}
