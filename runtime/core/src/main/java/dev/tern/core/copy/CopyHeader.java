package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Location;
import dev.tern.core.state.StoredState;

/**
 * What a copy stores beside its cached state.
 *
 * @param position of the region's last update that has its verdict
 * @param statePosition of the region's last update that the state contains, which may be a later
 *     one
 * @param subscription under which the sequencer keeps the cache current, or 0 if it does not
 * @param currentAtWallS when the state was last known to be current, or 0 if it never was
 * @param usedAtS roughly when a caller last used the copy, on the shard's clock
 * @param accountPages a bit for each of the {@link RecordPages} that hold more accounts
 * @param markPages the same for marks
 * @param drops the {@linkplain dev.tern.core.schema.DropMarks mark} of the build under which it
 *     last followed
 */
record CopyHeader(
    long version,
    long position,
    long statePosition,
    long subscription,
    long currentAtWallS,
    long usedAtS,
    Location sequencer,
    VerdictTable accounts,
    byte[] streamMarks,
    long accountPages,
    long markPages,
    int drops) {
  static CopyHeader read(byte[] bytes) {
    if (bytes.length == 0) {
      return new CopyHeader(
          0, 0, 0, 0, 0, 0, Location.UNKNOWN, new VerdictTable(1), StoredState.NO_BYTES, 0, 0, 0);
    }
    Input in = new Input(bytes);
    CopyHeader header = read(in, true);
    header.accounts.readDates(in);
    boolean hasPages = in.remaining() >= 2 * Long.BYTES;
    return in.remaining() == 0
        ? header
        : header.ending(
            hasPages ? in.readLong() : 0,
            hasPages ? in.readLong() : 0,
            // Disk formats before 7 end here.
            in.remaining() > 0 ? in.readInt() : 0);
  }

  /** Whether it has a prefix, and last followed under a build that had other drops than these. */
  boolean restsSinceBefore(int dropsOfBuild) {
    return subscription == 0 && version > 0 && dropsOfBuild != 0 && drops != dropsOfBuild;
  }

  /** As {@link #read}, but without the clients' records, so it must not be saved. */
  static CopyHeader readStanding(byte[] bytes) {
    return bytes.length == 0 ? read(bytes) : read(new Input(bytes), false);
  }

  private static CopyHeader read(Input in, boolean withClients) {
    return new CopyHeader(
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        Location.read(in),
        withClients ? VerdictTable.read(in) : new VerdictTable(0),
        withClients ? in.readBytes() : StoredState.NO_BYTES,
        0,
        0,
        0);
  }

  private CopyHeader ending(long ofAccounts, long ofMarks, int dropMark) {
    return new CopyHeader(
        version,
        position,
        statePosition,
        subscription,
        currentAtWallS,
        usedAtS,
        sequencer,
        accounts,
        streamMarks,
        ofAccounts,
        ofMarks,
        dropMark);
  }

  /** A stored header, for a later state that contains no more of the region's updates. */
  static byte[] advance(byte[] stored, long version, long currentAtWallS, Output scratch) {
    Input in = new Input(stored);
    in.readVarLong();
    scratch.truncate(0).writeVarLong(version);
    scratch
        .writeVarLong(in.readVarLong())
        .writeVarLong(in.readVarLong())
        .writeVarLong(in.readVarLong());
    in.readVarLong();
    return scratch
        .writeVarLong(currentAtWallS)
        .writeRaw(stored, in.position(), in.remaining())
        .toBytes();
  }

  byte[] toBytes(Output scratch) {
    scratch
        .truncate(0)
        .writeVarLong(version)
        .writeVarLong(position)
        .writeVarLong(statePosition)
        .writeVarLong(subscription)
        .writeVarLong(currentAtWallS)
        .writeVarLong(usedAtS);
    sequencer.write(scratch);
    accounts.write(scratch);
    accounts.writeDates(scratch.writeBytes(streamMarks));
    if (accountPages != 0 || markPages != 0) {
      scratch.writeLong(accountPages).writeLong(markPages);
    }
    if (drops != 0) {
      scratch.writeInt(drops);
    }
    return scratch.toBytes();
  }
}
