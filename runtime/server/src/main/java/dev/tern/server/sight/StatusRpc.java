package dev.tern.server.sight;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.transport.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The {@link Protocol#SIGHT} protocol: questions between nodes, and their answers. Bodies are JSON
 * whose unknown fields are ignored, so that releases can be mixed. Use it only on its loop.
 */
final class StatusRpc {
  /** Every node takes questions here, on a thread that sleeps while nobody is looking. */
  static final int ENDPOINT = 1002;

  private static final int ANSWER = 0;
  private static final int MOST_OPEN = 1 << 14;

  /** A kind of question. {@code tag} stands for it on the wire. */
  record Topic<Q, A>(int tag, Class<Q> question, Class<A> answer) {}

  private record Note(int tag, long ticket, byte[] json) implements Message {
    @Override
    public Protocol protocol() {
      return Protocol.SIGHT;
    }

    @Override
    public void write(Output out) {
      out.writeByte(tag).writeLong(ticket).writeBytes(json);
    }
  }

  private final Endpoint loop;
  private final Map<Integer, Function<byte[], CompletableFuture<?>>> served = new HashMap<>();
  private final Map<Long, CompletableFuture<byte[]>> open = new HashMap<>();

  StatusRpc(Endpoint loop) {
    this.loop = loop;
    loop.listen(
        Protocol.SIGHT,
        (from, in) -> receive(from, new Note(in.readByte(), in.readLong(), in.readBytes())));
  }

  /** A question whose future fails is left unanswered. */
  <Q, A> void serve(Topic<Q, A> topic, Function<Q, CompletableFuture<A>> answerer) {
    served.put(topic.tag, json -> answerer.apply(StatusJson.read(json, topic.question)));
  }

  /** Completes on the loop, with nothing if the node does not answer in time. */
  <Q, A> CompletableFuture<Optional<A>> ask(
      Address node, Topic<Q, A> topic, Q question, long patienceMs) {
    long ticket = loop.random().nextLong();
    if (open.size() >= MOST_OPEN
        || !loop.peer(node.withEndpoint(ENDPOINT))
            .send(new Note(topic.tag, ticket, StatusJson.write(question)))) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    open.put(ticket, answer);
    Loop.Timer timer = loop.scheduleMs(patienceMs, () -> answer.cancel(false));
    return answer
        .whenComplete(
            (_, _) -> {
              open.remove(ticket);
              timer.cancel();
            })
        .thenApply(json -> Optional.of(StatusJson.read(json, topic.answer)))
        .exceptionally(_ -> Optional.empty());
  }

  private void receive(Peer from, Note note) {
    if (note.tag == ANSWER && open.get(note.ticket) instanceof CompletableFuture<byte[]> answer) {
      answer.complete(note.json);
    } else if (served.containsKey(note.tag)) {
      var _ =
          served
              .get(note.tag)
              .apply(note.json)
              .thenAcceptAsync(
                  answer -> from.send(new Note(ANSWER, note.ticket, StatusJson.write(answer))),
                  loop::execute);
    }
  }
}
