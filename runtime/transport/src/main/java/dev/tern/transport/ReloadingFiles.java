package dev.tern.transport;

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
 * because only one of them has been replaced so far, the last good value stays, and they are tried
 * again at each refresh.
 */
public final class ReloadingFiles<T> implements Supplier<T> {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingFiles.class);

  private final List<Path> files;
  private final Supplier<T> reader;
  private List<String> stamps;
  private List<String> reportedStamps = List.of();
  private volatile T value;

  /** The reader throws {@link IllegalArgumentException} with what is wrong, and so does this. */
  public ReloadingFiles(List<Path> files, Supplier<T> reader) {
    this.files = files;
    this.reader = reader;
    this.stamps = stamps();
    this.value = reader.get();
  }

  @Override
  public T get() {
    return value;
  }

  public synchronized void refresh() {
    List<String> now = stamps();
    if (now.equals(stamps)) {
      return;
    }
    try {
      value = reader.get();
      stamps = now;
      LOG.info("Now using the new {}", files);
    } catch (RuntimeException e) {
      if (!now.equals(reportedStamps)) {
        reportedStamps = now;
        LOG.warn("Keeping what {} held before, because: {}", files, e.getMessage());
      }
    }
  }

  private List<String> stamps() {
    return files.stream().map(ReloadingFiles::stamp).toList();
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
