package dev.tern.core.task;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.task.TaskCall.Kind;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** What a task's log knows a call by. The {@code heading} holds all but a request's arguments. */
record CallContent(Kind kind, Output heading, @Nullable Request request) {
  CallsDigester addTo(CallsDigester digester) {
    digester.add(heading);
    if (request != null) {
      digester.addArguments(request.method(), request.arguments());
    }
    return digester;
  }

  long fingerprintAfter(long earlier, BiFunction<ActorMethod, byte[], byte[]> rewrite) {
    Output all = new Output().writeRaw(heading.array(), 0, heading.size());
    if (request != null) {
      all.writeRaw(rewrite.apply(request.method(), request.arguments()));
    }
    all.writeByte(kind.ordinal()).writeLong(earlier);
    return CallId.digestOf(all.toBytes()).client() | 1;
  }

  int sizeBytes() {
    return heading.size() + (request == null ? 0 : request.arguments().length);
  }
}
