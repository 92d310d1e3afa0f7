package dev.tern.core.link;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;

/**
 * What a shard tells the same shard of another region about the marks of both. A host of its own
 * region answers with the {@code sender} that it took, and as {@code receiver} with the mark that
 * it held until then.
 *
 * @param sender has no mark until the sender knows that it reaches the one which the receiver holds
 * @param receiver the latest epoch and mark of the receiver's that the sender has heard of
 * @param question the sender's run if it wants an answer, or else 0
 * @param answers the question that this follows, or 0
 * @param trusted whether the sender's mark is known to cover every handover
 * @param onDisk asks for a second answer once the mark is saved, or is that answer
 * @param round within a region: counts the questions of a shard of a database, and is sent back
 * @param owedPushes for a shard that is opening; see {@link OwedPushes}
 */
public record CommitMarkMessage(
    int shard,
    CommitStamp sender,
    CommitStamp receiver,
    long question,
    long answers,
    boolean trusted,
    boolean onDisk,
    long round,
    long owedPushes) {
  /** The set of owed pushes that has every actor in it. */
  public static final long ANY_ACTOR = -1;

  /** A question to a local witness, which has last shown the mark {@code shown}. */
  public static CommitMarkMessage toLocalWitness(
      int shard,
      CommitStamp sender,
      CommitMark shown,
      long question,
      long round,
      boolean trusted,
      boolean onDisk) {
    CommitStamp receiver = new CommitStamp(0, shown);
    return new CommitMarkMessage(
        shard, sender, receiver, question, 0, trusted, onDisk, round, ANY_ACTOR);
  }

  /** Tells a local witness a mark of Tern's own store, and wants no answer. */
  public static CommitMarkMessage notice(int shard, CommitMark mark) {
    CommitStamp sender = new CommitStamp(mark.epoch(), mark);
    return toLocalWitness(shard, sender, CommitMark.NONE, 0, 0, false, false);
  }

  /**
   * Whether a local witness may give up its mark for the sender's. That of another run may be all
   * that shows a database to be old, so the sender must have seen it.
   */
  public boolean mayReplace(CommitMark held) {
    return round == 0 || held.sameRun(sender.committed()) || held.equals(receiver.committed());
  }

  /** The answer of a local witness, which held this mark before. */
  public CommitMarkMessage answer(CommitMark held, boolean saved) {
    boolean taken = mayReplace(held);
    return new CommitMarkMessage(
        shard,
        taken ? sender : CommitStamp.NONE,
        new CommitStamp(0, held),
        0,
        question,
        trusted && taken,
        saved,
        round,
        ANY_ACTOR);
  }

  /** The same, but with the earlier of the two as the sender's. */
  public CommitMarkMessage sentNoLaterThan(CommitStamp stamp) {
    return sender.committed().isAfter(stamp.committed())
        ? new CommitMarkMessage(
            shard, stamp, receiver, question, answers, trusted, onDisk, round, owedPushes)
        : this;
  }

  /** So it is until the sender has had an answer. */
  public boolean showsNoMark() {
    return sender.committed().equals(CommitMark.NONE);
  }

  /** The same answer, with no mark of the sender's and no question. */
  public CommitMarkMessage bare() {
    CommitStamp epoch = new CommitStamp(sender.epoch(), CommitMark.NONE);
    return new CommitMarkMessage(
        shard, epoch, receiver, 0, answers, trusted, false, round, owedPushes);
  }

  public static CommitMarkMessage read(Input in) {
    int shard = in.readVarInt();
    if (shard >= Limits.SHARDS) {
      throw new Malformed("there is no shard " + shard);
    }
    return new CommitMarkMessage(
        shard,
        CommitStamp.read(in),
        CommitStamp.read(in),
        in.readLong(),
        in.readLong(),
        in.readBoolean(),
        in.readBoolean(),
        in.readVarLong(),
        in.readLong());
  }

  public void write(Output out) {
    sender.write(out.writeVarLong(shard));
    receiver.write(out);
    out.writeLong(question)
        .writeLong(answers)
        .writeBoolean(trusted)
        .writeBoolean(onDisk)
        .writeVarLong(round)
        .writeLong(owedPushes);
  }
}
