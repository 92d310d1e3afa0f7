package dev.tern.simulator.disk;

import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A path on a simulated disk. */
record SimPath(Mount mount, boolean absolute, List<String> names) implements Path {
  @Override
  public FileSystem getFileSystem() {
    return mount;
  }

  @Override
  public boolean isAbsolute() {
    return absolute;
  }

  @Override
  public @Nullable Path getRoot() {
    return absolute ? new SimPath(mount, true, List.of()) : null;
  }

  @Override
  public @Nullable Path getFileName() {
    return names.isEmpty() ? null : getName(names.size() - 1);
  }

  @Override
  public @Nullable Path getParent() {
    return names.size() < (absolute ? 1 : 2)
        ? null
        : new SimPath(mount, absolute, names.subList(0, names.size() - 1));
  }

  @Override
  public int getNameCount() {
    return names.size();
  }

  @Override
  public Path getName(int index) {
    return subpath(index, index + 1);
  }

  @Override
  public Path subpath(int from, int to) {
    return new SimPath(mount, false, names.subList(from, to));
  }

  @Override
  public boolean startsWith(Path other) {
    return other instanceof SimPath start
        && absolute == start.absolute
        && Collections.indexOfSubList(names, start.names) == 0;
  }

  @Override
  public boolean endsWith(Path other) {
    return other instanceof SimPath end
        && (end.absolute
            ? equals(end)
            : Collections.indexOfSubList(names.reversed(), end.names.reversed()) == 0);
  }

  @Override
  public SimPath normalize() {
    return names.contains(".")
        ? new SimPath(mount, absolute, names.stream().filter(it -> !it.equals(".")).toList())
        : this;
  }

  @Override
  public Path resolve(Path other) {
    if (other.isAbsolute()) {
      return other;
    }
    List<String> both = new ArrayList<>(names);
    both.addAll(((SimPath) other).names);
    return new SimPath(mount, absolute, both);
  }

  @Override
  public Path relativize(Path other) {
    if (!other.startsWith(this)) {
      throw Mount.notSimulated();
    }
    return other.subpath(names.size(), other.getNameCount());
  }

  @Override
  public Path toAbsolutePath() {
    return new SimPath(mount, true, names);
  }

  @Override
  public Path toRealPath(LinkOption... options) {
    return toAbsolutePath().normalize();
  }

  @Override
  public URI toUri() {
    throw Mount.notSimulated();
  }

  @Override
  public WatchKey register(
      WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
    throw Mount.notSimulated();
  }

  @Override
  public int compareTo(Path other) {
    return toString().compareTo(other.toString());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SimPath that
        && mount == that.mount
        && absolute == that.absolute
        && names.equals(that.names);
  }

  /** Without the mount, whose hash differs from run to run. */
  @Override
  public int hashCode() {
    return names.hashCode();
  }

  @Override
  public String toString() {
    return (absolute ? "/" : "") + String.join("/", names);
  }
}
