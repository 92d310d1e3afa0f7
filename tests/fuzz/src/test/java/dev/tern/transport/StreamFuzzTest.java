package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.CutNumber;
import dev.tern.fuzz.Decoding;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** The bytes of a connection: the handshake, and then frames. */
final class StreamFuzzTest {
  @FuzzTest
  void read(byte[] bytes) {
    shakeHands(bytes, Handshake.Hello::read);
    shakeHands(bytes, Handshake.Reply::read);
    readFrames(bytes);
    // A fuzzer cannot guess a checksum, so it is given one.
    CRC32C checksum = new CRC32C();
    byte[] body = new Output().writeLong(1).writeRaw(bytes).toBytes();
    checksum.update(body);
    Output frame = new Output().writeInt(body.length).writeInt((int) checksum.getValue());
    readFrames(frame.writeRaw(body).toBytes());
  }

  private static void shakeHands(byte[] stream, Function<Input, ?> reader) {
    Decoding.bounded(
        stream.length,
        () ->
            Handshake.unwrap(Unpooled.wrappedBuffer(stream)) instanceof Input body
                ? reader.apply(body)
                : "more is needed");
  }

  /** However the network cuts a stream, the same messages must come out. */
  private static void readFrames(byte[] stream) {
    assertThat(Decoding.bounded(stream.length, () -> transcript(stream, 7)))
        .contains(transcript(stream, stream.length));
  }

  private static String transcript(byte[] stream, int pieceBytes) {
    StringBuilder heard = new StringBuilder();
    FrameReader reader =
        new FrameReader(
            FrameWriter.LARGEST_FRAME_BYTES,
            new CutNumber(),
            (protocol, in) -> heard.append(protocol).append(in.remaining()));
    try {
      for (int at = 0; at < stream.length; at += pieceBytes) {
        reader.feed(ByteBuffer.wrap(stream, at, Math.min(pieceBytes, stream.length - at)));
      }
    } catch (Malformed e) {
      heard.append(e.getMessage());
    }
    return heard.toString();
  }
}
