package dev.tern.bench.run;

import dev.tern.local.LocalNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Asks nodes' JVMs how many bytes survive a full collection. It stops each for a while, so it is
 * never done under load.
 */
final class LiveHeap {
  private static final String JCMD =
      Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();

  private LiveHeap() {}

  static long bytes(List<LocalNode> nodes) throws IOException {
    long bytes = 0;
    for (LocalNode node : nodes) {
      Process jcmd =
          new ProcessBuilder(JCMD, Long.toString(node.pid()), "GC.class_histogram")
              .redirectErrorStream(true)
              .start();
      try (BufferedReader lines = jcmd.inputReader()) {
        String total =
            lines
                .lines()
                .filter(it -> it.startsWith("Total"))
                .findFirst()
                .orElseThrow(
                    () ->
                        new IOException(
                            "jcmd could not measure the heap of "
                                + node.name()
                                + "; run without --measure-heap"));
        bytes += Long.parseLong(total.substring(total.lastIndexOf(' ') + 1));
      }
    }
    return bytes;
  }
}
