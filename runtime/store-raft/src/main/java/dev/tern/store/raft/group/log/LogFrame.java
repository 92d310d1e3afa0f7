package dev.tern.store.raft.group.log;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.jraft.PeerIds;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One entry on disk: checksum (4 bytes), body length (4), index (8), term (8), flags (1), body. In
 * the first frame of a batch, a committed index (8) and its term (8) come before the body. The
 * checksum is a CRC32C of all that follows it, mixed with the segment's salt, so what a recycled
 * file held in its former life never passes.
 *
 * @param opensBatch whether everything before this frame was fsynced before it was written
 * @param committed an entry that was known to be committed when the batch was written, or {@code
 *     NONE}; only a frame that opens a batch stores it
 */
record LogFrame(
    LogPosition position,
    boolean holdsRoster,
    boolean opensBatch,
    LogPosition committed,
    ByteBuffer body) {
  static final int HEADER_BYTES = 25;
  static final int BATCH_HEADER_BYTES = HEADER_BYTES + 2 * Long.BYTES;
  private static final int HOLDS_ROSTER = 1;
  private static final int OPENS_BATCH = 2;

  static LogFrame of(LogEntry entry, boolean opensBatch, LogPosition committed) {
    LogPosition position = new LogPosition(entry.getId().getTerm(), entry.getId().getIndex());
    if (entry.getType() != EntryType.ENTRY_TYPE_CONFIGURATION) {
      return new LogFrame(position, false, opensBatch, committed, entry.getData());
    }
    Output out = new Output();
    new GroupMembers(
            PeerIds.addresses(entry.getPeers()),
            PeerIds.addresses(Objects.requireNonNullElse(entry.getOldPeers(), List.of())))
        .write(out);
    return new LogFrame(position, true, opensBatch, committed, ByteBuffer.wrap(out.toBytes()));
  }

  /** The sound frame at an offset whose index is within the bounds, if there is one. */
  static @Nullable LogFrame read(ByteBuffer bytes, int at, int salt, long minIndex, long maxIndex) {
    if (bytes.limit() - at < HEADER_BYTES) {
      return null;
    }
    int length = bytes.getInt(at + 4);
    long index = bytes.getLong(at + 8);
    if (index < minIndex || index > maxIndex) {
      return null;
    }
    int flags = bytes.get(at + 24);
    boolean opensBatch = (flags & OPENS_BATCH) != 0;
    int headerBytes = headerBytes(opensBatch);
    if (length < 0 || length > bytes.limit() - at - headerBytes) {
      return null;
    }
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(at + 4, headerBytes - 4 + length));
    if (((int) crc.getValue() ^ salt) != bytes.getInt(at)) {
      return null;
    }
    return new LogFrame(
        new LogPosition(bytes.getLong(at + 16), index),
        (flags & HOLDS_ROSTER) != 0,
        opensBatch,
        opensBatch
            ? new LogPosition(bytes.getLong(at + 33), bytes.getLong(at + 25))
            : LogPosition.NONE,
        bytes.slice(at + headerBytes, length));
  }

  private static int headerBytes(boolean opensBatch) {
    return opensBatch ? BATCH_HEADER_BYTES : HEADER_BYTES;
  }

  ByteBuffer header(int salt) {
    ByteBuffer header = ByteBuffer.allocate(headerBytes(opensBatch));
    header.putInt(0).putInt(body.remaining()).putLong(position.index()).putLong(position.term());
    header.put((byte) ((holdsRoster ? HOLDS_ROSTER : 0) | (opensBatch ? OPENS_BATCH : 0)));
    if (opensBatch) {
      header.putLong(committed.index()).putLong(committed.term());
    }
    CRC32C crc = new CRC32C();
    crc.update(header.slice(4, header.capacity() - 4));
    crc.update(body.duplicate());
    return header.putInt(0, (int) crc.getValue() ^ salt).flip();
  }

  int size() {
    return headerBytes(opensBatch) + body.remaining();
  }

  GroupMembers roster() {
    byte[] bytes = new byte[body.remaining()];
    body.duplicate().get(bytes);
    return GroupMembers.read(new Input(bytes));
  }

  LogEntry toEntry() {
    LogEntry entry =
        new LogEntry(holdsRoster ? EntryType.ENTRY_TYPE_CONFIGURATION : EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(position.index(), position.term()));
    if (holdsRoster) {
      GroupMembers roster = roster();
      entry.setPeers(PeerIds.peers(roster.members()));
      if (!roster.former().isEmpty()) {
        entry.setOldPeers(PeerIds.peers(roster.former()));
      }
    } else {
      entry.setData(body);
    }
    return entry;
  }
}
