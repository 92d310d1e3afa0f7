package dev.tern.cli;

import dev.tern.local.LocalClusterException;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Where {@code tern follow} puts its batches. The cursor may pass only what is known to be kept.
 */
sealed interface FeedSink {
  /** Returns once the lines are kept, unless this is a {@link Pipe}. */
  void give(byte[] lines) throws InterruptedException;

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
    public void give(byte[] lines) {
      ExportCommand.print(lines);
    }
  }

  record File() implements FeedSink {
    @Override
    public void give(byte[] lines) {
      ExportCommand.print(lines);
      try {
        FileDescriptor.out.sync();
      } catch (IOException e) {
        throw new LocalClusterException("The output cannot be written to its disk.", e);
      }
    }
  }

  /** Nothing in a pipe tells what its reader has kept, so no cursor goes with it. */
  record Pipe() implements FeedSink {
    @Override
    public void give(byte[] lines) {
      ExportCommand.print(lines);
    }
  }

  record Program(String path) implements FeedSink {
    @Override
    public void give(byte[] lines) throws InterruptedException {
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
      } catch (IOException e) {
        throw new LocalClusterException(path + " did not take its batch: " + e.getMessage(), e);
      }
    }
  }
}
