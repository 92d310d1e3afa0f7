package dev.tern.core.effects;

import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import java.util.List;

/**
 * What an operator wants done with those of one sender's dead letters whose numbers lie in a range.
 * It travels as a {@link LetterBatch} does, so it finds the sender wherever that is, and no client
 * can send it.
 */
public record DeadLetterOrder(Action action, long first, long last) {
  /** Starts an order. A delivery starts with the length of its sender's id, which is never 0. */
  private static final byte TAG = 0;

  /** What is to be done. */
  public enum Action {
    LIST,
    RETRY,
    DROP
  }

  /**
   * What the sender answers, once it is durable.
   *
   * @param matched how many letters were in the range
   * @param letters for a list, the first of them
   */
  public record Report(int matched, List<DeadLetter> letters) {
    public static Report of(byte[] result) {
      Input in = new Input(result);
      return new Report(in.readVarInt(), in.readList(DeadLetter::read));
    }

    byte[] toBytes() {
      return new Output().writeVarLong(matched).writeList(letters, DeadLetter::write).toBytes();
    }
  }

  public Request toRequest(ActorType<?> senderType, String senderKey) {
    Output out = new Output().writeByte(TAG).writeByte(action.ordinal());
    byte[] arguments = out.writeLong(first).writeLong(last).toBytes();
    return Request.of(new LetterBatch.Method(senderType), senderKey, arguments)
        .withView(View.LATEST);
  }

  static boolean isOne(byte[] arguments) {
    return arguments.length > 0 && arguments[0] == TAG;
  }

  static DeadLetterOrder of(byte[] arguments) {
    Input in = new Input(arguments, 1, arguments.length - 1);
    return new DeadLetterOrder(in.readEnum(Action.values()), in.readLong(), in.readLong());
  }

  boolean covers(DeadLetter dead) {
    return dead.number() >= first && dead.number() <= last;
  }
}
