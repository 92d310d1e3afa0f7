package dev.tern.simulator.disk;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.WatchService;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** One process's view of a disk. Once it is closed, all that the process does to files fails. */
final class Mount extends FileSystem {
  private final SimDisk disk;
  private boolean open = true;

  Mount(SimDisk disk) {
    this.disk = disk;
  }

  SimDisk disk() throws IOException {
    if (!open) {
      throw new IOException("the process has ended");
    }
    return disk;
  }

  @Override
  public FileSystemProvider provider() {
    return FileOperations.INSTANCE;
  }

  @Override
  public void close() {
    open = false;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public String getSeparator() {
    return "/";
  }

  @Override
  public Path getPath(String first, String... more) {
    String text = first + "/" + String.join("/", more);
    return new SimPath(
        this,
        first.startsWith("/"),
        Stream.of(text.split("/", -1)).filter(name -> !name.isEmpty()).toList());
  }

  @Override
  public Iterable<Path> getRootDirectories() {
    return List.of(getPath("/"));
  }

  @Override
  public Iterable<FileStore> getFileStores() {
    return List.of(new DiskSpace(disk));
  }

  @Override
  public Set<String> supportedFileAttributeViews() {
    return Set.of("basic");
  }

  @Override
  public PathMatcher getPathMatcher(String pattern) {
    throw notSimulated();
  }

  @Override
  public UserPrincipalLookupService getUserPrincipalLookupService() {
    throw notSimulated();
  }

  @Override
  public WatchService newWatchService() {
    throw notSimulated();
  }

  static UnsupportedOperationException notSimulated() {
    return new UnsupportedOperationException(
        "the simulated disk lacks this; add it to dev.tern.simulator.disk, or do without");
  }
}
