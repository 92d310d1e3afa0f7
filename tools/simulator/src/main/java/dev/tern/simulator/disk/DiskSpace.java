package dev.tern.simulator.disk;

import java.nio.file.FileStore;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileStoreAttributeView;
import org.jspecify.annotations.Nullable;

/** A simulated disk has plenty of room, or none. */
final class DiskSpace extends FileStore {
  private static final long TOTAL_BYTES = 1L << 40;

  private final SimDisk disk;

  DiskSpace(SimDisk disk) {
    this.disk = disk;
  }

  @Override
  public long getTotalSpace() {
    return TOTAL_BYTES;
  }

  @Override
  public long getUsableSpace() {
    return disk.condition() == SimDisk.Condition.FULL ? 0 : TOTAL_BYTES;
  }

  @Override
  public long getUnallocatedSpace() {
    return getUsableSpace();
  }

  @Override
  public String name() {
    return "simulated";
  }

  @Override
  public String type() {
    return name();
  }

  @Override
  public boolean isReadOnly() {
    return disk.condition() == SimDisk.Condition.READ_ONLY;
  }

  @Override
  public boolean supportsFileAttributeView(Class<? extends FileAttributeView> type) {
    return false;
  }

  @Override
  public boolean supportsFileAttributeView(String name) {
    return false;
  }

  @Override
  public <V extends FileStoreAttributeView> @Nullable V getFileStoreAttributeView(Class<V> type) {
    return null;
  }

  @Override
  public Object getAttribute(String attribute) {
    throw Mount.notSimulated();
  }
}
