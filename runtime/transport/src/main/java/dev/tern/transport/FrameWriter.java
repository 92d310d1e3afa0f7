package dev.tern.transport;

import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Message;
import java.util.zip.CRC32C;

/**
 * Packs messages into frames, in one buffer that is used again and again.
 *
 * <pre>
 * frame   = length:32  crc32c:32  [cut:64  message+]    length and checksum cover the rest
 * message = protocol:4 length:28  bytes
 * </pre>
 */
final class FrameWriter {
  static final int HEADER_BYTES = 8;
  static final int LENGTH_BITS = 28;

  /** A frame is checked whole before any of it is delivered, so a long turn is cut into several. */
  static final int FULL_FRAME_BYTES = 256 << 10;

  static final int LARGEST_FRAME_BYTES = FULL_FRAME_BYTES + Integer.BYTES + Limits.MESSAGE_BYTES;

  /** A buffer that grew past this is let go once it is empty. Each peer has two. */
  static final int KEPT_BUFFER_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 1024, FULL_FRAME_BYTES, 2 << 20);

  private final CRC32C checksum = new CRC32C();
  private Output out = new Output();
  private final CutNumber cut;
  private int frameStart;

  /** Writes frames that bear no cut's number. */
  FrameWriter() {
    this(new CutNumber());
  }

  FrameWriter(CutNumber cut) {
    this.cut = cut;
  }

  /** Adds a message. If it throws or is too large, nothing of it stays. */
  void add(Message message) {
    int before = out.size();
    boolean added = false;
    try {
      if (before == frameStart) {
        out.writeLong(0).writeLong(0);
      }
      int start = out.size();
      message.write(out.writeInt(0));
      int length = out.size() - start - Integer.BYTES;
      if (length > Limits.MESSAGE_BYTES) {
        throw new IllegalArgumentException(
            "a message of %d bytes is over the limit of %d; send it in parts"
                .formatted(length, Limits.MESSAGE_BYTES));
      }
      out.setInt(start, message.protocol().ordinal() << LENGTH_BITS | length);
      added = true;
    } finally {
      if (!added) {
        out.truncate(before);
      }
    }
    if (out.size() - frameStart >= FULL_FRAME_BYTES) {
      seal();
    }
  }

  /** Ends the open frame, and returns all frames. They are valid until the next change. */
  Output seal() {
    int length = out.size() - frameStart - HEADER_BYTES;
    if (length > 0) {
      // The number never falls, so it covers all that the messages rest on.
      long number = cut.get();
      out.setInt(frameStart + HEADER_BYTES, (int) (number >>> Integer.SIZE));
      out.setInt(frameStart + HEADER_BYTES + Integer.BYTES, (int) number);
      checksum.reset();
      checksum.update(out.array(), frameStart + HEADER_BYTES, length);
      out.setInt(frameStart, length);
      out.setInt(frameStart + Integer.BYTES, (int) checksum.getValue());
      frameStart = out.size();
    }
    return out;
  }

  int size() {
    return out.size();
  }

  int bufferBytes() {
    return out.array().length;
  }

  /** Lets go of the buffer, if it is empty. */
  void trim() {
    if (out.size() == 0 && bufferBytes() > 0) {
      out = new Output(0);
    }
  }

  void clear() {
    out = out.array().length > KEPT_BUFFER_BYTES ? new Output() : out.truncate(0);
    frameStart = 0;
  }
}
