package dev.tern.server.http;

import java.nio.ByteBuffer;

/** A WebSocket client's bytes, for tests that need a socket of their own. */
final class Frames {
  static final String KNOCK =
      "GET /v1/socket HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
          + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a\r\n\r\n";

  private static final int WHOLE_TEXT = 0x81;
  private static final int MASKED = 0x80;
  private static final int LENGTH_FOLLOWS = 126;

  private Frames() {}

  /** Up to 64 KiB, under a mask of zeros. */
  static byte[] text(byte[] payload) {
    boolean brief = payload.length < LENGTH_FOLLOWS;
    ByteBuffer frame = ByteBuffer.allocate(payload.length + (brief ? 6 : 8));
    frame.put((byte) WHOLE_TEXT).put((byte) (MASKED | Math.min(payload.length, LENGTH_FOLLOWS)));
    if (!brief) {
      frame.putShort((short) payload.length);
    }
    return frame.putInt(0).put(payload).array();
  }
}
