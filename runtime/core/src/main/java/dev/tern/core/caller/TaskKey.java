package dev.tern.core.caller;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import java.util.HexFormat;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency key that a task gets when it is left in doubt without one. It spells the number
 * that the call had. To give every task a key beforehand would send those of a multi-instance actor
 * to its owner's region.
 *
 * @param region the only one in which a multi-instance actor knows the number
 * @param bornMs the date of the call, so that a repeat which comes too late is no new task
 */
public record TaskKey(int region, long client, long number, long floor, long bornMs) {
  private static final String PREFIX = "tern-task#";

  static final Answer MISUSED =
      new Answer.Invalid(
          Answer.Flaw.MALFORMED,
          "this idempotency key was made for a task that was in doubt; pass it exactly as it was issued, to that task");

  static boolean isOn(Request request) {
    return request.idempotencyKey() instanceof String key && key.startsWith(PREFIX);
  }

  /** Null unless the request is a task with such a key. */
  public static @Nullable TaskKey of(Request request) {
    if (!isOn(request) || request.method().kind() != ActorMethod.Kind.TASK) {
      return null;
    }
    try {
      String spelled = Objects.requireNonNull(request.idempotencyKey()).substring(PREFIX.length());
      Input in = new Input(HexFormat.of().parseHex(spelled));
      TaskKey key =
          new TaskKey(
              in.readVarInt(), in.readLong(), in.readVarLong(), in.readVarLong(), in.readVarLong());
      return in.readInt() == checkOf(request, key) ? key : null;
    } catch (IllegalArgumentException | Malformed _) {
      return null;
    }
  }

  /** The same, where its client is known by another number. A floor of 0 lends the task none. */
  public TaskKey as(long otherClient, long otherFloor) {
    return new TaskKey(region, otherClient, number, otherFloor, bornMs);
  }

  public String textFor(Request task) {
    return PREFIX + HexFormat.of().formatHex(write().writeInt(checkOf(task, this)).toBytes());
  }

  /** The call as it was first made. */
  PendingCall repeat(ActorId actor, Request it, Consumer<Answer> listener) {
    Request first =
        new Request(
            it.method(),
            it.key(),
            it.arguments(),
            it.view(),
            null,
            it.ifVersion(),
            it.moveHere(),
            it.trace(),
            it.caller(),
            bornMs);
    PendingCall repeat =
        new PendingCall(actor, first, CallId.numbered(client, number), floor, listener);
    repeat.calledBefore = true;
    if (it.method().type().instances() == Instances.MULTI) {
      repeat.doubtful = true;
      repeat.region = region;
    }
    return repeat;
  }

  private Output write() {
    Output out = new Output().writeVarLong(region).writeLong(client).writeVarLong(number);
    return out.writeVarLong(floor).writeVarLong(bornMs);
  }

  /** At another actor the number may be that of another call. */
  private static int checkOf(Request task, TaskKey key) {
    Output all = key.write().writeInt(task.method().type().id()).writeInt(task.method().id());
    return (int) CallId.digestOf(all.writeString(task.key()).toBytes()).sequence();
  }
}
