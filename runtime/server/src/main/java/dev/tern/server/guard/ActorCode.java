package dev.tern.server.guard;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import org.jspecify.annotations.Nullable;

/**
 * A way into the application's code.
 *
 * @param type if a run is of one of its methods, which then completes the name
 * @param limitMs for how long one run may compute or block
 * @param keepsLimit whether it has that long even in a burst of stops
 */
record ActorCode(String name, @Nullable ActorType<?> type, long limitMs, boolean keepsLimit) {
  ActorCode(String name, @Nullable ActorType<?> type, long limitMs) {
    this(name, type, limitMs, false);
  }

  String nameWith(int methodId) {
    return type != null && type.method(methodId) instanceof ActorMethod method
        ? name + "." + method.name()
        : name;
  }
}
