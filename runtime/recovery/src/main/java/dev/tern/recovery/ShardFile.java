package dev.tern.recovery;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * What a backup has of one shard: all its rows, or an increment on a file that had them all.
 *
 * @param baseDigest that of the other file, or empty
 */
record ShardFile(String baseDigest, byte[] packed) {
  /** No gzip file begins so. */
  private static final byte INCREMENT = 'I';

  static ShardFile parse(byte[] file) {
    Input in = new Input(file);
    return in.readByte() == INCREMENT
        ? new ShardFile(in.readString(), in.readRaw(in.remaining()))
        : new ShardFile("", file);
  }

  static byte[] whole(List<ShardBackup> snapshots) {
    return pack(new Output().writeList(snapshots, ShardBackup::write));
  }

  /**
   * Null if over half has changed, since later increments would be large too. So it is after an
   * erasure, whose actor the base may hold.
   */
  static byte @Nullable [] increment(
      List<ShardBackup> snapshots, List<ShardBackup> base, String baseDigest) {
    List<Long> marks = base.stream().map(ShardBackup::erasureMark).toList();
    if (snapshots.stream()
        .map(ShardBackup::erasureMark)
        .anyMatch(it -> it != 0 && !marks.contains(it))) {
      return null;
    }
    Supplier<ShardBackup> bases = inTurn(base);
    Output changes =
        new Output().writeList(snapshots, (it, to) -> it.writeChanges(bases.get(), to));
    return 2L * changes.size() > new Output().writeList(snapshots, ShardBackup::write).size()
        ? null
        : new Output()
            .writeByte(INCREMENT)
            .writeString(baseDigest)
            .writeRaw(pack(changes))
            .toBytes();
  }

  boolean isIncrement() {
    return !baseDigest.isEmpty();
  }

  List<ShardBackup> read(BackupLayout layout) {
    return unpack().readList(in -> ShardBackup.read(in, layout));
  }

  List<ShardBackup> applyTo(List<ShardBackup> base, BackupLayout layout) {
    Supplier<ShardBackup> bases = inTurn(base);
    return unpack().readList(in -> bases.get().applyChanges(in, layout));
  }

  /** Regions come in the same order in each backup. If not, the increment is only larger. */
  private static Supplier<ShardBackup> inTurn(List<ShardBackup> base) {
    Iterator<ShardBackup> each = base.iterator();
    return () -> each.hasNext() ? each.next() : ShardBackup.empty();
  }

  private static byte[] pack(Output plain) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(plain.array(), 0, plain.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  private Input unpack() {
    try (InputStream plain = new GZIPInputStream(new ByteArrayInputStream(packed))) {
      return new Input(plain.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
