package dev.tern.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * One buffer for each loop, which nearly every read and write has let go of before the next begins.
 * It stays in the processor's cache, as the pool's buffers and its code do not.
 */
final class SpareBuffer {
  static final int BYTES = 64 << 10;

  private static final FastThreadLocal<ByteBuf> OF_LOOP =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.directBuffer(BYTES);
        }

        @Override
        protected void onRemoval(ByteBuf spare) {
          spare.release();
        }
      };

  private SpareBuffer() {}

  /** An empty buffer with room for so many bytes, to be released like any other. */
  static ByteBuf take(int bytes, ByteBufAllocator otherwise) {
    ByteBuf spare = OF_LOOP.get();
    return bytes <= BYTES && spare.refCnt() == 1
        ? spare.clear().retain()
        : otherwise.ioBuffer(bytes);
  }
}
