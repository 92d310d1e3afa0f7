package dev.tern.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A process that may outlive the one that started it.
 *
 * @param birth tells it from a later process with the same pid, which must never be signalled
 */
record OsProcess(long pid, String birth) {
  static final OsProcess NONE = new OsProcess(0, "");

  private static final Path PROC = Path.of("/proc");
  private static final boolean HAS_PROC = Files.isDirectory(PROC.resolve("self/task"));
  private static final Duration SIGNAL_LIMIT = Duration.ofSeconds(60);

  private static final Duration YIELD_LIMIT = Duration.ofSeconds(1);

  // Fields of /proc/PID/stat, counted from the one after the command's name.
  private static final int STATE = 0;
  private static final int SESSION = 3;
  private static final int THREADS = 17;
  private static final int START_TICKS = 19;

  /** Starts a command: unless attached, out of reach of the terminal's Ctrl-C and hang-up. */
  static OsProcess start(
      List<String> command, Map<String, String> environment, Path log, boolean attached) {
    var line = new ArrayList<String>();
    if (!attached) {
      line.add(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "setsid" : "nohup");
    }
    line.addAll(command);
    var builder =
        new ProcessBuilder(line)
            .directory(log.resolveSibling(".").toFile())
            .redirectInput(Path.of("/dev/null").toFile())
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true);
    builder.environment().putAll(environment);
    try {
      long pid = builder.start().pid();
      return new OsProcess(pid, birthOf(pid).orElse(""));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Lowers the claim of a detached process to the CPU. Linux shares that out by sessions, so each
   * such process would weigh as much as all the programs in the user's terminal together. Does
   * nothing where the system has no such groups, or will not have it.
   */
  void yieldToTerminal(int niceness) {
    Path self = PROC.resolve(Long.toString(pid));
    if (Files.isWritable(self.resolve("autogroup"))) {
      // Until it leads a session, the group is still our own. Linux takes one change in 100 ms.
      Polling.until(
          YIELD_LIMIT,
          () ->
              stat(self).filter(stat -> stat.get(SESSION).equals(Long.toString(pid))).isPresent()
                  && write(self.resolve("autogroup"), Integer.toString(niceness)));
    }
  }

  private static boolean write(Path file, String text) {
    try {
      Files.writeString(file, text, StandardOpenOption.WRITE);
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  boolean alive() {
    return pid != 0 && birthOf(pid).filter(birth::equals).isPresent();
  }

  private static Optional<String> birthOf(long pid) {
    if (!HAS_PROC) {
      return ProcessHandle.of(pid)
          .flatMap(process -> process.info().startInstant())
          .map(String::valueOf);
    }
    // An orphan stays a zombie where nobody reaps it, as in many containers. But it holds its ports
    // and files until its last thread has gone.
    return stat(PROC.resolve(Long.toString(pid)))
        .filter(stat -> !(stat.get(STATE).equals("Z") && stat.get(THREADS).equals("1")))
        .map(stat -> stat.get(START_TICKS));
  }

  private static Optional<List<String>> stat(Path task) {
    try {
      String line = Files.readString(task.resolve("stat"));
      return Optional.of(List.of(line.substring(line.lastIndexOf(')') + 1).strip().split(" ")));
    } catch (IOException gone) {
      return Optional.empty();
    }
  }

  /** Whether every thread has stopped, so that no system call is still under way. */
  boolean frozen() {
    try (Stream<Path> tasks = Files.list(PROC.resolve(pid + "/task"))) {
      return tasks
          .flatMap(task -> stat(task).stream())
          .allMatch(stat -> stat.get(STATE).equals("T"));
    } catch (IOException | UncheckedIOException gone) {
      return false;
    }
  }

  void terminate() {
    if (alive()) {
      ProcessHandle.of(pid).ifPresent(ProcessHandle::destroy);
    }
  }

  boolean awaitExit(Duration limit) {
    return Polling.until(limit, () -> !alive());
  }

  /** SIGKILL for all at once. Returns when their ports and files are free. */
  static void kill(Collection<OsProcess> processes) {
    processes.stream()
        .filter(OsProcess::alive)
        .flatMap(process -> ProcessHandle.of(process.pid).stream())
        .forEach(ProcessHandle::destroyForcibly);
    for (OsProcess process : processes) {
      if (!process.awaitExit(SIGNAL_LIMIT)) {
        throw new LocalClusterException(
            "Process " + process.pid + " outlived SIGKILL. Check whether its disk hangs.");
      }
    }
  }

  /** SIGSTOP for all at once. Returns when none can do anything more. */
  static void freeze(Collection<OsProcess> processes) {
    signal("STOP", processes);
    for (OsProcess process : processes) {
      if (HAS_PROC && !Polling.until(SIGNAL_LIMIT, () -> process.frozen() || !process.alive())) {
        throw new LocalClusterException(
            "Process " + process.pid + " ignores SIGSTOP. Check whether its disk hangs.");
      }
    }
  }

  void thaw() {
    signal("CONT", List.of(this));
  }

  private static void signal(String name, Collection<OsProcess> processes) {
    List<String> pids =
        processes.stream()
            .filter(OsProcess::alive)
            .map(process -> Long.toString(process.pid))
            .toList();
    if (pids.isEmpty()) {
      return;
    }
    try {
      // The shell's own kill, since small systems have no such program.
      new ProcessBuilder("sh", "-c", "kill -" + name + " " + String.join(" ", pids))
          .start()
          .waitFor();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw Polling.interrupted(e);
    }
  }
}
