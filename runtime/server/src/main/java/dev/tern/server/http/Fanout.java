package dev.tern.server.http;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.port.Loop;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Pushes changes and verdicts to one loop's sockets. The loop also runs actors, so the sockets take
 * turns in short slices, with rests in between. While one waits its turn, newer values replace
 * older ones: too many watchers get fewer values, and writing to them takes about a third of the
 * loop.
 */
final class Fanout {
  private static final long SLICE_NANOS = 500_000;
  private static final long REST_NANOS = 2 * SLICE_NANOS;

  private final Loop loop;
  private final SequencedSet<SocketConnection> due = new LinkedHashSet<>();
  private boolean scheduled;
  private @Nullable Change lastEncoded;
  private byte[] lastJson = {};

  Fanout(Loop loop) {
    this.loop = loop;
  }

  /** A change comes to all its listeners in a row, so remembering one is enough to encode once. */
  @SuppressWarnings("ReferenceEquality")
  byte[] encode(ActorMethod method, Change change) {
    if (change != lastEncoded) {
      Response answer = AnswerJson.of(method, change.answer());
      lastEncoded = change;
      // A value that this node cannot read is told as in doubt, and its watch goes on.
      boolean unread = answer.code() == 504 && !(change.answer() instanceof Answer.InDoubt);
      lastJson =
          answer.code() == 200 || unread
              ? withMark(answer.body(), WatchMarks.token(change.mark(), method))
              : answer.body();
    }
    return lastJson;
  }

  /** Gives a socket that has something to push a turn, after those that already wait. */
  void enqueue(SocketConnection socket) {
    due.add(socket);
    if (!scheduled) {
      scheduled = true;
      loop.execute(this::slice);
    }
  }

  private void slice() {
    scheduled = !due.isEmpty();
    long endNanos = loop.nanos() + SLICE_NANOS;
    if (scheduled) {
      loop.schedule(SLICE_NANOS + REST_NANOS, this::slice);
    }
    while (!due.isEmpty() && loop.nanos() < endNanos) {
      due.removeFirst().pushChanges();
    }
  }

  private static byte[] withMark(byte[] object, String mark) {
    byte[] start = ("{\"mark\":\"" + mark + "\",").getBytes(StandardCharsets.UTF_8);
    byte[] whole = Arrays.copyOf(start, start.length + object.length - 1);
    System.arraycopy(object, 1, whole, start.length, object.length - 1);
    return whole;
  }
}
