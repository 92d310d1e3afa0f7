package dev.tern.core.call;

import dev.tern.api.View;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A query of one actor, as a value. Watchers with equal questions share one evaluation. */
public record WatchKey(ActorId actor, int method, View view, byte[] arguments, int resultMark) {
  private static final View[] VIEWS = View.values();

  public static WatchKey of(Request query) {
    ActorId actor = ActorId.of(query.method().type().id(), query.key());
    return new WatchKey(
        actor, query.method().id(), query.view(), query.arguments(), query.method().resultMark());
  }

  /** The ordinary call that answers the question once. */
  public CallMessage.Call call() {
    return new CallMessage.Call(
            0, actor, method, CallId.NONE, 0, view, Request.ANY_VERSION, false, arguments)
        .withResultMark(resultMark)
        .withCaller(CallerNames.ofWatch(arguments));
  }

  public int weightBytes() {
    return actor.keyBytes() + arguments.length;
  }

  void write(Output out) {
    actor.write(out);
    out.writeInt(method).writeByte(view.ordinal()).writeBytes(arguments).writeVarLong(resultMark);
  }

  static WatchKey read(Input in) {
    return new WatchKey(
        ActorId.read(in), in.readInt(), in.readEnum(VIEWS), in.readBytes(), in.readVarInt());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WatchKey that
        && actor.equals(that.actor)
        && method == that.method
        && view == that.view
        && resultMark == that.resultMark
        && Arrays.equals(arguments, that.arguments);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * (actor.hashCode() + view.ordinal()) + method) + Arrays.hashCode(arguments);
  }
}
