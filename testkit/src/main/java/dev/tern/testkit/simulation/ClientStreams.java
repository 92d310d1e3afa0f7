package dev.tern.testkit.simulation;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.UpdateStream;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.history.Operation;
import java.util.IdentityHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes each client's calls in one stream: every other one as a gateway does for a WebSocket. */
final class ClientStreams {
  private record Numbered(int number, @Nullable UpdateStream socket) {}

  private final IdentityHashMap<SimClient, Numbered> byClient = new IdentityHashMap<>();

  void call(SimClient client, Operation operation, Request request, Consumer<Answer> listener) {
    int next = byClient.size() + 1;
    Numbered stream =
        byClient.computeIfAbsent(
            client, _ -> new Numbered(next, next % 2 == 0 ? client.caller().newStream() : null));
    operation.markStream(stream.number());
    if (stream.socket() == null) {
      client.caller().call(request, listener);
    } else {
      client.caller().call(request, stream.socket(), listener);
    }
  }
}
