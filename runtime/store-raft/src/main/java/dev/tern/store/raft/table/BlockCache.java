package dev.tern.store.raft.table;

import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** The one cache of data and index blocks that all of a node's databases share. */
public final class BlockCache implements AutoCloseable {
  private static final int SHARD_BITS = 3;
  private static final double INDEX_SHARE = 0.5;

  private final Cache cache;

  /**
   * @param libraryFolder where to unpack RocksDB's native library, if this process has not yet. In
   *     the temporary folder, each process that is killed would leave a copy behind.
   */
  public BlockCache(long bytes, Path libraryFolder) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(libraryFolder.toString());
    RocksDB.loadLibrary();
    cache = new LRUCache(bytes, SHARD_BITS, false, INDEX_SHARE);
  }

  Cache rocks() {
    return cache;
  }

  @Override
  public void close() {
    cache.close();
  }
}
