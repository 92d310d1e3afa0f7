package dev.tern.store.raft.table;

import dev.tern.core.store.Commit.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes a sorted run beside a database, as one file or as one for each part that it touches. */
final class RunFiles implements RocksDatabase.Rows, AutoCloseable {
  private final Path database;
  private final Options options;
  private final boolean byPart;
  private final EnvOptions environment =
      new EnvOptions().setBytesPerSync(RocksDatabase.BYTES_PER_SYNC);
  private final List<String> paths = new ArrayList<>();
  private @Nullable SstFileWriter file;
  private byte part;
  private long bytes;

  RunFiles(Path database, Options options, boolean byPart) throws IOException {
    this.database = database;
    this.options = options;
    this.byPart = byPart;
    // After a crash these names may still be links to live files, which must not be overwritten.
    for (int number = 0; number < RocksDatabase.PARTS; number++) {
      Files.deleteIfExists(path(number));
    }
  }

  @Override
  public void add(Operation operation, byte[] rowKey, byte[] value) throws RocksDBException {
    if (file == null || (byPart && rowKey[0] != part)) {
      endFile();
      part = rowKey[0];
      paths.add(path(paths.size()).toString());
      file = new SstFileWriter(environment, options);
      file.open(paths.getLast());
    }
    switch (operation) {
      case PUT -> file.put(rowKey, value);
      case APPEND -> file.merge(rowKey, value);
      case DELETE -> file.delete(rowKey);
      case PUT_STAGED -> throw new IllegalArgumentException("tables take no staged values");
    }
  }

  /** Makes the files durable, and returns their paths. */
  List<String> finish() throws RocksDBException {
    endFile();
    return paths;
  }

  long bytes() {
    return bytes;
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
    environment.close();
  }

  private void endFile() throws RocksDBException {
    if (file != null) {
      file.finish();
      bytes += file.fileSize();
      file.close();
      file = null;
    }
  }

  private Path path(int number) {
    return database.resolveSibling("fold-" + number + ".sst");
  }
}
