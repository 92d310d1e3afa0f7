package dev.tern.testkit.simulation;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.NumberedKey;
import dev.tern.core.caller.UpdateStream;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.history.ProbedActor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes each client's calls in one stream: every other one as a gateway does for a WebSocket. */
final class ClientStreams {
  private record Numbered(int number, @Nullable UpdateStream socket) {}

  private record Told(int stream, ProbedActor subject) {}

  private final IdentityHashMap<SimClient, Numbered> byClient = new IdentityHashMap<>();
  private final Map<Told, Long> highestVersions = new HashMap<>();

  private final Set<NumberedKey> sent = new HashSet<>();

  void call(SimClient client, Operation operation, Request request, Consumer<Answer> listener) {
    int next = byClient.size() + 1;
    Numbered stream =
        byClient.computeIfAbsent(
            client, _ -> new Numbered(next, next % 2 == 0 ? client.caller().newStream() : null));
    operation.markStream(stream.number());
    Told told = new Told(stream.number(), operation.subject());
    operation.markTold(highestVersions.getOrDefault(told, 0L));
    Consumer<Answer> noting =
        answer -> {
          if (answer instanceof Answer.Confirmed it) {
            highestVersions.merge(told, it.version(), Math::max);
          }
          listener.accept(answer);
        };
    boolean fresh = NumberedKey.of(request) instanceof NumberedKey key && sent.add(key);
    if (stream.socket() == null) {
      client.caller().call(request, noting);
    } else if (fresh) {
      client.callFresh(request, stream.socket(), noting);
    } else {
      client.caller().call(request, stream.socket(), noting);
    }
  }
}
