package dev.tern.bench.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Sums the CPU time of one node's JIT compilers, including threads and processes that ended. */
final class CompilerThreads {
  private static final Pattern NAME = Pattern.compile("\\((C1|C2|JVMCI) CompilerT");

  /** Linux gives times in /proc at this rate, whatever its own tick. */
  private static final double TICKS_A_SECOND = 100;

  /** Among the fields after the name. */
  private static final int USER_TICKS = 11;

  private static final int SYSTEM_TICKS = 12;

  private final Map<Path, Long> ticksByThread = new HashMap<>();
  private final double earlierSeconds;

  CompilerThreads(double earlierSeconds) {
    this.earlierSeconds = earlierSeconds;
  }

  void read(long pid) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      threads.forEach(this::read);
    } catch (IOException | UncheckedIOException _) {
      // The process has ended, and what was last read of it stands.
    }
  }

  private void read(Path thread) {
    try {
      String stat = Files.readString(thread.resolve("stat"), StandardCharsets.ISO_8859_1);
      if (NAME.matcher(stat).find()) {
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        ticksByThread.put(
            thread, Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[SYSTEM_TICKS]));
      }
    } catch (IOException _) {
      // The thread has ended.
    }
  }

  double cpuSeconds() {
    return earlierSeconds
        + (double) ticksByThread.values().stream().mapToLong(it -> it).sum() / TICKS_A_SECOND;
  }
}
