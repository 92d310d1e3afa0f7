package dev.tern.server.security;

import dev.tern.server.config.BadConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What some files hold, read again when they change. If the new files are not usable, perhaps
 * because only one of them has been replaced so far, the last good value stays.
 */
final class Reloaded<T> implements Supplier<T> {
  private static final Logger LOG = LoggerFactory.getLogger(Reloaded.class);

  private final List<Path> files;
  private final Supplier<T> reader;
  private List<String> stamps;
  private volatile T value;

  /** The reader throws {@link IllegalArgumentException} with what is wrong. */
  Reloaded(List<Path> files, Supplier<T> reader) {
    this.files = files;
    this.reader = reader;
    this.stamps = stamps();
    try {
      this.value = reader.get();
    } catch (IllegalArgumentException e) {
      throw new BadConfig("cannot use " + files + ": " + e.getMessage());
    }
  }

  @Override
  public T get() {
    return value;
  }

  /** Only one thread may call this. */
  void refresh() {
    List<String> now = stamps();
    if (now.equals(stamps)) {
      return;
    }
    stamps = now;
    try {
      value = reader.get();
      LOG.info("Now using the new {}", files);
    } catch (RuntimeException e) {
      LOG.warn("Keeping what {} held before, because: {}", files, e.getMessage());
    }
  }

  private List<String> stamps() {
    return files.stream().map(Reloaded::stamp).toList();
  }

  private static String stamp(Path file) {
    try {
      BasicFileAttributes it = Files.readAttributes(file, BasicFileAttributes.class);
      return it.fileKey() + " " + it.size() + " " + it.lastModifiedTime();
    } catch (IOException e) {
      return "unreadable";
    }
  }
}
