package dev.tern.core.task;

import dev.tern.api.View;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The entry in the outbox of a task that has begun and has no outcome. It holds the call, so that
 * the shard can make it again.
 *
 * @param floor as the caller gave it
 * @param caller whom the task's runs and calls are held against
 * @param bornMs the date that its outcome must bear at least
 * @param arguments null if they are so large that they lie in the task's log
 * @param unendedWork how many runs in a row have started blocking work, and not been seen to end it
 */
public record TaskMark(
    TaskName name,
    int method,
    long floor,
    String caller,
    long bornMs,
    long beganWallMs,
    byte @Nullable [] arguments,
    int unendedWork) {
  /** Marks stay in memory, and all those of an actor travel in one message. */
  static final int MOST_ARGUMENT_BYTES = 512;

  private static final int OVERHEAD_BYTES = 200;

  /** Every other entry of an actor's outbox begins with the id of a region, which is never 0. */
  public static boolean isOne(byte[] entry) {
    return entry.length > Integer.BYTES && new Input(entry).readInt() == 0;
  }

  public static TaskMark of(byte[] entry) {
    Input in = new Input(entry);
    in.skip(Integer.BYTES);
    return new TaskMark(
        new TaskName(ActorId.read(in), in.readVarInt(), CallId.read(in)),
        in.readInt(),
        in.readVarLong(),
        in.readString(),
        in.readLong(),
        in.readLong(),
        in.readBoolean() ? in.readBytes() : null,
        in.readVarInt());
  }

  /** As an operator names the task. It is the same on every host and in every region. */
  public String id() {
    return HexFormat.of().toHexDigits(CallId.digestOf(withUnendedWork(0).toBytes()).client());
  }

  /** Whether another task waits for this one's outcome. */
  boolean isAwaited() {
    return name.id().awaited() || (name.id().named() && floor != 0);
  }

  TaskMark withUnendedWork(int runs) {
    return new TaskMark(name, method, floor, caller, bornMs, beganWallMs, arguments, runs);
  }

  byte[] toBytes() {
    Output out = new Output().writeInt(0);
    name.actor().write(out);
    name.id().write(out.writeVarLong(name.region()));
    out.writeInt(method).writeVarLong(floor).writeString(caller);
    out.writeLong(bornMs).writeLong(beganWallMs).writeBoolean(arguments != null);
    return (arguments == null ? out : out.writeBytes(arguments))
        .writeVarLong(unendedWork)
        .toBytes();
  }

  CallMessage.Call toCall(byte[] allArguments) {
    return new CallMessage.Call(
            0,
            name.actor(),
            method,
            name.id(),
            floor,
            View.TENTATIVE,
            Request.ANY_VERSION,
            false,
            allArguments)
        .withCaller(caller)
        .withBornMs(bornMs);
  }

  int weightBytes() {
    return OVERHEAD_BYTES
        + name.actor().keyBytes()
        + caller.length()
        + (arguments == null ? 0 : arguments.length);
  }
}
