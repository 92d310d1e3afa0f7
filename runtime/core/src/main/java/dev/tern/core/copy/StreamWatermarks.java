package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Check;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.ClientOutcomes;
import dev.tern.core.state.StoredState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * For each Java client or WebSocket, the highest serial that a copy has accepted. An update below
 * that mark has been overtaken.
 *
 * <p>A mark is stored in the journal's batch whose update raised it, and from the next save on in
 * the copy's header, or one of its pages. So it outlives an epoch exactly if that update does. It
 * is kept as long as an outcome is, which no attempt outlives.
 *
 * <p>A mark also has a note among the shard's memories, which says only that it exists. So their
 * filter can tell, without the store, that a copy which is not loaded has no mark of a stream.
 */
final class StreamWatermarks {
  /** Of those in the header, which must fit a batch. */
  private static final int MOST_STREAMS = 100_000;

  /** A note is dated at the end of such a period, and outlasts every mark raised within it. */
  private static final long NOTE_PERIOD_S = 300;

  /** The ids of a span below this one name {@link UntakenVerdicts}, and pages of an estate. */
  private static final int ID_OF_NOTE = 6;

  private static final Answer NOTE = new Answer.Confirmed(0, null);

  private static final class Mark {
    final long stream;
    long serial;
    long raisedAtS;
    boolean inOpenBatch;

    Mark(long stream) {
      this.stream = stream;
    }

    void write(Output out) {
      out.writeLong(stream).writeVarLong(serial).writeVarLong(raisedAtS);
    }
  }

  private final Long2ObjectLinkedOpenHashMap<Mark> byStream = new Long2ObjectLinkedOpenHashMap<>(1);
  private final List<Mark> inOpenBatch = new ArrayList<>();
  private LongFunction<@Nullable Input> paged = _ -> null;

  /** Says where to find the marks that the header lacks. */
  void overflowsTo(LongFunction<@Nullable Input> pages) {
    paged = pages;
  }

  boolean overtaken(StreamPosition position) {
    Mark mark = find(position.stream());
    return position.serial() <= (mark == null ? StreamPosition.OVERTAKEN : mark.serial);
  }

  boolean hasRoomFor(StreamPosition position) {
    return byStream.size() < MOST_STREAMS
        || !position.mayOvertake()
        || byStream.containsKey(position.stream());
  }

  /** Notes an update that is joining the journal's open batch. */
  void raise(StreamPosition position, long nowS) {
    if (position.mayOvertake()) {
      Mark mark = inHeader(position.stream());
      Check.that(position.serial() >= mark.serial, "an overtaken update was accepted");
      mark.serial = position.serial();
      mark.raisedAtS = nowS;
      if (!mark.inOpenBatch) {
        mark.inOpenBatch = true;
        inOpenBatch.add(mark);
      }
    }
  }

  /** Adds a note to the open batch for a mark that is about to be raised, unless it has one. */
  void note(Shard shard, ActorId actor, StreamPosition position, long nowS) {
    Mark mark = find(position.stream());
    if (position.mayOvertake() && (mark == null || dateOfNote(mark.raisedAtS) < dateOfNote(nowS))) {
      shard
          .outcomes()
          .keep(noteKey(shard, actor, position), new StoredOutcome(dateOfNote(nowS), 0, NOTE));
    }
  }

  private static long dateOfNote(long raisedAtS) {
    return (raisedAtS / NOTE_PERIOD_S + 1) * NOTE_PERIOD_S;
  }

  /** Whether the stored copy of an actor is known to have no mark of a position's stream. */
  static boolean noneStored(Shard shard, ActorId actor, StreamPosition position) {
    return !shard.meta().mayHaveUnnotedMarks()
        && shard.outcomes().surelyAbsent(noteKey(shard, actor, position), false);
  }

  private static byte[] noteKey(Shard shard, ActorId actor, StreamPosition position) {
    CallId id = CallId.numbered(position.stream(), ID_OF_NOTE);
    return StoreKeys.memory(actor, shard.host().cluster().region(), id);
  }

  /** Writes the marks that the open batch has raised, because it is being closed. */
  void writeRaised(Output out) {
    write(inOpenBatch, out);
    inOpenBatch.forEach(mark -> mark.inOpenBatch = false);
    inOpenBatch.clear();
  }

  /** Forgets the marks that have expired, and gives for the header those that no page takes. */
  byte[] prepareSave(long nowS, CopyPages.PagesOfTable pages) {
    byStream.values().removeIf(mark -> nowS - mark.raisedAtS > ClientOutcomes.KEPT_S);
    pages.save(() -> moveTo(pages), _ -> {});
    if (byStream.isEmpty()) {
      return StoredState.NO_BYTES;
    }
    Output out = new Output(24 * byStream.size());
    write(byStream.values(), out);
    return out.toBytes();
  }

  /** Takes up what a header or a batch holds. The header may be newer than a batch. */
  void restore(Input in) {
    while (in.remaining() > 0) {
      Mark mark = inHeader(in.readLong());
      mark.serial = Math.max(mark.serial, in.readVarLong());
      mark.raisedAtS = Math.max(mark.raisedAtS, in.readVarLong());
    }
  }

  private void moveTo(CopyPages.PagesOfTable pages) {
    if (pages.wants(byStream.size())) {
      Output record = new Output();
      byStream
          .values()
          .removeIf(
              mark -> {
                record.truncate(0).writeVarLong(mark.serial).writeVarLong(mark.raisedAtS);
                return pages.put(mark.stream, mark.raisedAtS + ClientOutcomes.KEPT_S, record);
              });
    }
  }

  private @Nullable Mark find(long stream) {
    Mark mark = byStream.get(stream);
    if (mark == null && paged.apply(stream) instanceof Input record) {
      mark = new Mark(stream);
      mark.serial = record.readVarLong();
      mark.raisedAtS = record.readVarLong();
    }
    return mark;
  }

  /** A stream's mark, so that it can be raised. */
  private Mark inHeader(long stream) {
    Mark mark = find(stream) instanceof Mark it ? it : new Mark(stream);
    byStream.put(stream, mark);
    return mark;
  }

  private static void write(Collection<Mark> marks, Output out) {
    for (Mark mark : marks) {
      mark.write(out);
    }
  }
}
