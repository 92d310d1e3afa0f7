package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Bytes behind their length and their CRC32C, for messages and small files. */
final class ChecksummedBytes {
  private ChecksummedBytes() {}

  static Output write(Output out, Consumer<Output> content) {
    int start = out.writeInt(0).writeInt(0).size();
    content.accept(out);
    out.setInt(start - 8, out.size() - start);
    out.setInt(start - 4, checksum(out.array(), start, out.size() - start));
    return out;
  }

  /** Returns the content, or throws {@link Malformed}. */
  static Input open(Input in) {
    int length = in.readInt();
    int checksum = in.readInt();
    int start = in.skip(length);
    if (checksum != checksum(in.array(), start, length)) {
      throw new Malformed("the checksum does not match");
    }
    return new Input(in.array(), start, length);
  }

  private static int checksum(byte[] bytes, int start, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, length);
    return (int) crc.getValue();
  }
}
