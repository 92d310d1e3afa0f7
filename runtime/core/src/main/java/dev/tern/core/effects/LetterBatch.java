package dev.tern.core.effects;

import dev.tern.api.View;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.state.Effect.Send;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The oldest letters that one actor still has for another. With none, it is a farewell, after which
 * the receiver may forget the sender.
 *
 * @param floor the sender has durably finished with its letters below this number
 * @param stampMs never falls between the first letter and the farewell; see {@link SenderPositions}
 * @param backlogBytes all that the sender has waiting, by which the receiver gives it room
 * @param doubtfulThrough the last letter that the sender held when it was restored, or 0
 */
public record LetterBatch(
    ActorId from,
    long floor,
    long stampMs,
    long backlogBytes,
    List<Item> items,
    long doubtfulThrough) {
  /** Stands where a call has its method. No generated method has it. */
  public static final int METHOD = 0;

  /** One letter. Numbers rise through all of a sender's letters, to whomever. */
  record Item(long number, int method, byte[] arguments, String player, @Nullable Send otherwise) {
    Item(long number, int method, byte[] arguments) {
      this(number, method, arguments, "", null);
    }

    /** The two bits beside the number say whether a player follows, and a fallback. */
    static Item read(Input in) {
      long head = in.readVarLong();
      return new Item(
          head >>> 2,
          in.readInt(),
          in.readBytes(),
          (head & 1) == 0 ? "" : in.readString(),
          (head & 2) == 0 ? null : Send.read(in));
    }
  }

  /** A letter that was rejected by no decision of its receiver's. */
  record Failure(long number, DeadLetter.Cause cause) {
    static Failure read(Input in) {
      return new Failure(in.readVarLong(), DeadLetter.Cause.read(in));
    }

    void write(Output out) {
      cause.write(out.writeVarLong(number));
    }
  }

  /**
   * A delivery finds its actor as a linearizable query does: it needs no id, may be repeated at
   * will, and goes to the sequencer of a multi-instance actor rather than to a copy.
   */
  public record Method(ActorType<?> type) implements ActorMethod {
    @Override
    public String name() {
      return "(delivery)";
    }

    @Override
    public int id() {
      return METHOD;
    }

    @Override
    public Kind kind() {
      return Kind.QUERY;
    }
  }

  /**
   * What the receiver answers, once it is durable.
   *
   * @param through the last of the sender's letters that has had its turn, or 0
   * @param rejected those from the floor on that were rejected
   * @param failures those of the rejected that failed
   * @param restampMs if not 0, the stamp was too old to be trusted, and this one would do
   */
  record Acknowledgement(
      long through, List<Long> rejected, List<Failure> failures, long restampMs) {
    static Acknowledgement of(byte[] bytes) {
      Input in = new Input(bytes);
      return new Acknowledgement(
          in.readVarLong(),
          in.readList(Input::readVarLong),
          in.readList(Failure::read),
          in.readVarLong());
    }

    /** For a delivery to a region that has not joined. */
    static Acknowledgement rejecting(LetterBatch sent) {
      List<Long> numbers = sent.items().stream().map(Item::number).toList();
      List<Failure> failures =
          numbers.stream().map(it -> new Failure(it, DeadLetter.Cause.NO_REGION)).toList();
      return new Acknowledgement(numbers.isEmpty() ? 0 : numbers.getLast(), numbers, failures, 0);
    }

    byte[] toBytes() {
      return new Output()
          .writeVarLong(through)
          .writeList(rejected, (number, out) -> out.writeVarLong(number))
          .writeList(failures, Failure::write)
          .writeVarLong(restampMs)
          .toBytes();
    }
  }

  /** Throws {@link Malformed} if the bytes are no delivery. */
  static LetterBatch of(byte[] arguments) {
    Input in = new Input(arguments);
    LetterBatch delivery =
        new LetterBatch(
            ActorId.read(in),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readList(Item::read),
            in.readVarLong());
    in.expectEnd();
    return delivery;
  }

  Request toRequest(ActorType<?> type, ActorId to) {
    Output out = new Output();
    from.write(out);
    out.writeVarLong(floor).writeVarLong(stampMs).writeVarLong(backlogBytes);
    out.writeList(items, (item, _) -> write(item, type, out)).writeVarLong(doubtfulThrough);
    return Request.of(new Method(type), to.key(), out.toBytes()).withView(View.LATEST);
  }

  /** Only a task needs its fallback, since it ends after its letter is acknowledged. */
  private static void write(Item item, ActorType<?> type, Output out) {
    Send otherwise =
        item.otherwise() != null && LetterRunner.isTask(type, item.method())
            ? item.otherwise()
            : null;
    boolean named = !item.player().isEmpty();
    out.writeVarLong((item.number() << 2) | (named ? 1 : 0) | (otherwise == null ? 0 : 2));
    out.writeInt(item.method()).writeBytes(item.arguments());
    if (named) {
      out.writeString(item.player());
    }
    if (otherwise != null) {
      otherwise.write(out);
    }
  }
}
