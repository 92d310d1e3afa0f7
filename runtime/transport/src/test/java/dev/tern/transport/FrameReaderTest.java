package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.CutNumber;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
  private final List<String> heard = new ArrayList<>();
  private final CutNumber cut = new CutNumber();

  private FrameReader reader() {
    return new FrameReader(
        FrameWriter.LARGEST_FRAME_BYTES, cut, (_, in) -> heard.add(in.readString()));
  }

  private static byte[] framed(String... texts) {
    FrameWriter writer = new FrameWriter();
    for (String text : texts) {
      writer.add(new Note(text));
    }
    return writer.seal().toBytes();
  }

  private static byte[] withChecksum(Output messages) {
    CRC32C checksum = new CRC32C();
    checksum.update(messages.toBytes());
    Output frame = new Output().writeInt(messages.size()).writeInt((int) checksum.getValue());
    return frame.writeRaw(messages.toBytes()).toBytes();
  }

  private void assertMalformed(byte[] stream, String problem) {
    assertThatThrownBy(() -> reader().feed(ByteBuffer.wrap(stream)))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining(problem);
  }

  @Test
  void messagesSurviveBeingCutAnywhere() {
    String[] texts = {"a", "b".repeat(2_000_000), "", "c"};
    byte[] stream = framed(texts);
    for (int piece : new int[] {1, 7, 65_536, stream.length}) {
      heard.clear();
      FrameReader reader = reader();
      for (int at = 0; at < stream.length; at += piece) {
        reader.feed(ByteBuffer.wrap(stream, at, Math.min(piece, stream.length - at)));
      }
      assertThat(heard).containsExactly(texts);
    }
  }

  @Test
  void noFlippedBitIsEverDelivered() {
    for (int bit = 0; bit < framed("one", "two").length * 8; bit++) {
      byte[] stream = framed("one", "two");
      stream[bit / 8] ^= (byte) (1 << (bit % 8));
      try {
        reader().feed(ByteBuffer.wrap(stream));
      } catch (Malformed expected) {
        // The other right outcome is to wait for the rest of a frame that now seems longer.
      }
    }
    assertThat(heard).isEmpty();
  }

  @Test
  void impossibleLengthsAndProtocolsAreMalformed() {
    assertMalformed(new Output().writeInt(-1).writeInt(0).toBytes(), "claims");
    assertMalformed(new Output().writeInt(1 << 30).writeInt(0).toBytes(), "claims");
    assertMalformed(withChecksum(new Output().writeLong(0).writeInt(0xF0000000)), "no protocol");
    assertMalformed(withChecksum(new Output().writeLong(0).writeInt(9).writeByte(0)), "ends early");
  }

  @Test
  void aClaimedLengthAllocatesNothing() {
    byte[] claim = new Output().writeInt(FrameWriter.LARGEST_FRAME_BYTES).writeInt(0).toBytes();
    List<FrameReader> waiting = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) { // 640 GiB, if the claims were believed
      waiting.add(reader());
      waiting.getLast().feed(ByteBuffer.wrap(claim));
    }
    assertThat(heard).isEmpty();
  }

  @Test
  void aMessageIsDeliveredUnderTheNumberThatItsSenderHadWhenItWasAdded() {
    CutNumber sender = new CutNumber();
    FrameWriter writer = new FrameWriter(sender);
    writer.add(new Note("before"));
    sender.raiseTo(7L << 40 | 1L << 31);
    writer.add(new Note("after"));

    new FrameReader(
            FrameWriter.LARGEST_FRAME_BYTES,
            cut,
            (_, in) -> heard.add(in.readString() + " " + cut.get()))
        .feed(ByteBuffer.wrap(writer.seal().toBytes()));
    reader().feed(ByteBuffer.wrap(framed("from a node that has heard of none")));

    assertThat(heard).contains("after " + sender.get());
    assertThat(cut.get()).isEqualTo(sender.get());
  }
}
