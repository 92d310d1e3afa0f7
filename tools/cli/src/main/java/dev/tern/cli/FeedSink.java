package dev.tern.cli;

import dev.tern.local.LocalClusterException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Where {@code tern follow} puts its batches. The cursor may pass only what is known to be kept.
 */
sealed interface FeedSink {
  /**
   * Says whether these lines and all before them are kept.
   *
   * @param last whether no more will come, and the cursor is about to be saved
   */
  boolean give(byte[] lines, boolean last) throws InterruptedException;

  static FeedSink standardOutput() {
    try {
      int mode = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode");
      // These are S_IFMT, S_IFREG and S_IFCHR.
      return switch (mode & 0xF000) {
        case 0x8000 -> new File();
        case 0x2000 -> new Terminal();
        default -> new Pipe();
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  record Terminal() implements FeedSink {
    @Override
    public boolean give(byte[] lines, boolean last) {
      ExportCommand.print(lines);
      return true;
    }
  }

  record File() implements FeedSink {
    @Override
    public boolean give(byte[] lines, boolean last) {
      ExportCommand.print(lines);
      try {
        FileDescriptor.out.sync();
        return true;
      } catch (IOException e) {
        throw new LocalClusterException("The output cannot be written to its disk.", e);
      }
    }
  }

  /** Its reader is taken to have kept all if it has read to the end, and still waits for more. */
  record Pipe() implements FeedSink {
    private static final int POLL_MS = 50;
    private static final int PATIENCE_MS = 60_000;

    /** For the reader to fail on what it has just read. */
    private static final int GRACE_MS = 500;

    @Override
    public boolean give(byte[] lines, boolean last) throws InterruptedException {
      if (!last) {
        ExportCommand.print(lines);
        return false;
      }
      ExportCommand.print(Arrays.copyOf(lines, lines.length - 1));
      for (int waitedMs = 0; waitedMs < PATIENCE_MS && unreadBytes() > 0; waitedMs += POLL_MS) {
        int before = unreadBytes();
        Thread.sleep(POLL_MS);
        waitedMs = unreadBytes() < before ? 0 : waitedMs;
      }
      boolean read = unreadBytes() == 0;
      Thread.sleep(GRACE_MS);
      // Only a write shows that the reader has gone.
      ExportCommand.print(new byte[] {lines[lines.length - 1]});
      if (!read) {
        System.err.println(
            "The pipe's reader has not read all, so the next run will give it again.");
      }
      return read;
    }

    private static int unreadBytes() {
      try {
        return new FileInputStream(FileDescriptor.out).available();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  record Program(String path) implements FeedSink {
    @Override
    public boolean give(byte[] lines, boolean last) throws InterruptedException {
      try {
        Process process = new ProcessBuilder(path).inheritIO().redirectInput(Redirect.PIPE).start();
        try (OutputStream input = process.getOutputStream()) {
          input.write(lines);
        }
        if (process.waitFor() != 0) {
          throw new LocalClusterException(
              "%s exited with %d, so its batch counts as not given."
                  .formatted(path, process.exitValue()));
        }
        return true;
      } catch (IOException e) {
        throw new LocalClusterException(path + " did not take its batch: " + e.getMessage(), e);
      }
    }
  }
}
