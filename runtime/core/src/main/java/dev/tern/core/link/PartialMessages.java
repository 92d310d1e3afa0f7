package dev.tern.core.link;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.link.ShardMessage.Piece;
import dev.tern.core.port.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Joins the pieces of large messages. One that lacks a piece is lost, as any message may be. */
final class PartialMessages {
  /** A link that has sent no piece for so long has been cut, and has given the message up. */
  private static final int KEPT_MS = 10_000;

  private static final class Partial {
    final List<byte[]> pieces = new ArrayList<>();
    int bytes;
    long grewAtMs;
  }

  private final Loop loop;
  private final Map<Long, Partial> partials = new HashMap<>();
  private boolean sweeping;

  PartialMessages(Loop loop) {
    this.loop = loop;
  }

  /** Returns the message, if this piece completes it. */
  @Nullable ShardEnvelope add(Piece piece) {
    Partial partial = partials.computeIfAbsent(piece.message(), _ -> new Partial());
    if (piece.offset() > partial.bytes || partial.bytes > Limits.MESSAGE_BYTES) {
      partials.remove(piece.message());
      return null;
    }
    if (piece.offset() < partial.bytes) {
      return null;
    }
    partial.pieces.add(piece.bytes());
    partial.bytes += piece.bytes().length;
    partial.grewAtMs = loop.millis();
    if (!piece.last()) {
      sweepLater();
      return null;
    }
    partials.remove(piece.message());
    Output whole = new Output(partial.bytes);
    partial.pieces.forEach(it -> whole.writeRaw(it, 0, it.length));
    return ShardEnvelope.read(new Input(whole.array(), 0, whole.size()));
  }

  private void sweepLater() {
    if (!sweeping && !partials.isEmpty()) {
      sweeping = true;
      loop.scheduleMs(KEPT_MS / 2, this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    partials.values().removeIf(it -> loop.millis() - it.grewAtMs > KEPT_MS);
    sweepLater();
  }
}
