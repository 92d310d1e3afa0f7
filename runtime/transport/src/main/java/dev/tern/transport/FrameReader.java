package dev.tern.transport;

import static dev.tern.transport.FrameWriter.HEADER_BYTES;
import static dev.tern.transport.FrameWriter.LENGTH_BITS;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Protocol;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;

/**
 * Turns a stream of {@link FrameWriter}'s frames back into messages. Its buffer grows with the
 * bytes that arrive, never with the length that a frame claims.
 */
final class FrameReader {
  private static final Protocol[] PROTOCOLS = Protocol.values();

  private final BiConsumer<Protocol, Input> messages;
  private final int largestFrameBytes;
  private final CutNumber cut;
  private final CRC32C checksum = new CRC32C();
  private byte[] buffer = new byte[0];
  private int size;

  /**
   * @param cut is raised to each frame's number before its messages are delivered
   */
  FrameReader(int largestFrameBytes, CutNumber cut, BiConsumer<Protocol, Input> messages) {
    this.cut = cut;
    this.largestFrameBytes = largestFrameBytes;
    this.messages = messages;
  }

  /** Takes more of the stream and delivers each frame that it completes, or throws Malformed. */
  void feed(ByteBuffer bytes) {
    int more = bytes.remaining();
    if (more > buffer.length - size) {
      int doubled = Math.min(2 * buffer.length, largestFrameBytes + HEADER_BYTES);
      buffer = Arrays.copyOf(buffer, Math.max(size + more, doubled));
    }
    bytes.get(buffer, size, more);
    size += more;
    int used = deliver(buffer, size);
    if (used == 0 || size == 0) {
      return;
    }
    size -= used;
    if (buffer.length > FrameWriter.KEPT_BUFFER_BYTES) {
      buffer = Arrays.copyOfRange(buffer, used, used + size);
    } else {
      System.arraycopy(buffer, used, buffer, 0, size);
    }
  }

  int bufferBytes() {
    return buffer.length;
  }

  /** Forgets the stream. A receiver may cause this in the middle of a delivery. */
  void discard() {
    buffer = new byte[0];
    size = 0;
  }

  /** Lets go of the room that is not in use. */
  void trim() {
    if (size < buffer.length) {
      buffer = Arrays.copyOf(buffer, size);
    }
  }

  /** Delivers the whole frames among the first {@code length} bytes, and says where they end. */
  int deliver(byte[] bytes, int length) {
    Input stream = new Input(bytes, 0, length);
    while (stream.remaining() >= HEADER_BYTES) {
      int frameStart = stream.position();
      int frameBytes = stream.readInt();
      int expected = stream.readInt();
      if (frameBytes < 0 || frameBytes > largestFrameBytes) {
        throw new Malformed("a frame claims " + Integer.toUnsignedString(frameBytes) + " bytes");
      }
      if (frameBytes > stream.remaining()) {
        return frameStart;
      }
      int start = stream.skip(frameBytes);
      checksum.reset();
      checksum.update(bytes, start, frameBytes);
      if ((int) checksum.getValue() != expected) {
        throw new Malformed("a frame fails its checksum");
      }
      deliverMessages(new Input(bytes, start, frameBytes));
    }
    return stream.position();
  }

  private void deliverMessages(Input frame) {
    if (frame.remaining() > 0) {
      cut.raiseTo(frame.readLong());
    }
    while (frame.remaining() > 0) {
      int header = frame.readInt();
      int protocol = header >>> LENGTH_BITS;
      int length = header & ((1 << LENGTH_BITS) - 1);
      if (protocol >= PROTOCOLS.length) {
        throw new Malformed("no protocol is numbered " + protocol);
      }
      messages.accept(PROTOCOLS[protocol], new Input(frame.array(), frame.skip(length), length));
    }
  }
}
