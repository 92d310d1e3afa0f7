package dev.tern.store.raft.table;

import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** RocksDB's sorted files, read apart from any database and its cache. */
final class SortedFiles {
  private SortedFiles() {}

  /** Checks each block against the checksum that it was written with. Other files pass. */
  static void verify(Path file) throws IOException {
    if (!file.toString().endsWith(".sst")) {
      return;
    }
    BlockBasedTableConfig uncached = new BlockBasedTableConfig().setNoBlockCache(true);
    try (Options options = new Options().setTableFormatConfig(uncached);
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      throw RocksDatabase.readFailure(e);
    }
  }
}
