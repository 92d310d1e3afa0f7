package dev.tern.core.witness;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.shard.OwedPushes;

/**
 * What a shard tells the same shard of another region about the marks of both. A host of its own
 * region answers with the {@code sender} that it was told, and as {@code receiver} with the mark
 * that it held until then.
 *
 * @param sender has no mark until the sender knows that it reaches the one which the receiver holds
 * @param receiver the latest epoch and mark of the receiver's that the sender has heard of
 * @param question the sender's run if it wants an answer, or else 0
 * @param answers the question that this follows, or 0
 * @param trusted within a region: whether the sender's mark is known to cover every handover
 * @param onDisk within a region: asks for a second answer once the mark is saved, or is that answer
 * @param sufficesAlone in a local witness's answer: whether it is enough, if it is the only one
 * @param owedPushes for a shard that is opening; see {@link OwedPushes}
 */
public record MarkNote(
    int shard,
    Postmark sender,
    Postmark receiver,
    long question,
    long answers,
    boolean trusted,
    boolean onDisk,
    boolean sufficesAlone,
    long owedPushes) {
  /** A question to a local witness. */
  MarkNote(int shard, Postmark sender, long question, boolean trusted, boolean onDisk) {
    this(shard, sender, Postmark.NONE, question, 0, trusted, onDisk, false, OwedPushes.ANY_ACTOR);
  }

  /** The answer of a local witness, which held this mark before. */
  MarkNote answer(CommitMark held, boolean saved, boolean enough) {
    return new MarkNote(
        shard,
        sender,
        new Postmark(0, held),
        0,
        question,
        trusted,
        saved,
        enough,
        OwedPushes.ANY_ACTOR);
  }

  public static MarkNote read(Input in) {
    int shard = in.readVarInt();
    if (shard >= Limits.SHARDS) {
      throw new Malformed("there is no shard " + shard);
    }
    return new MarkNote(
        shard,
        Postmark.read(in),
        Postmark.read(in),
        in.readLong(),
        in.readLong(),
        in.readBoolean(),
        in.readBoolean(),
        in.readBoolean(),
        in.readLong());
  }

  public void write(Output out) {
    sender.write(out.writeVarLong(shard));
    receiver.write(out);
    out.writeLong(question)
        .writeLong(answers)
        .writeBoolean(trusted)
        .writeBoolean(onDisk)
        .writeBoolean(sufficesAlone)
        .writeLong(owedPushes);
  }
}
