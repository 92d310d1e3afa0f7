package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.runner.FreePorts;
import dev.tern.store.raft.group.ReplicaHealth.Phase;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Three {@link ReplicaProcess}es, and the record of what each was told. */
final class ProcessGroup implements AutoCloseable {
  private record Write(long endedNanos, long place, long number) {}

  private record Read(long beganNanos, long size) {}

  final List<Node> nodes = new ArrayList<>();
  private final String cluster = UUID.randomUUID().toString();
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  private final @Nullable Path preload;
  private long starts;

  ProcessGroup(Path root, @Nullable Path preload) {
    this.preload = preload;
    for (int i = 0; i < 3; i++) {
      nodes.add(new Node(new Folder(root.resolve("node" + i)), root.resolve("bad-disk" + i)));
    }
  }

  /** Starts every node that is down, and returns the leader once all have caught up. */
  Node start() throws IOException {
    for (Node node : nodes) {
      if (node.process == null || !node.process.isAlive()) {
        node.start();
      }
    }
    return settle();
  }

  Node settle() {
    await(
        () ->
            nodes.stream()
                .allMatch(it -> it.phase == Phase.FOLLOWING || it.phase == Phase.LEADING));
    awaitWrites(200);
    return awaitLeader(nodes);
  }

  Node awaitLeader(List<Node> among) {
    List<Node> leaders = new ArrayList<>();
    await(() -> leaders.addAll(among.stream().filter(it -> it.phase == Phase.LEADING).toList()));
    return leaders.getFirst();
  }

  List<Node> others(Node node) {
    return nodes.stream().filter(other -> other != node).toList();
  }

  void awaitWrites(int more) {
    int goal = writes.size() + more;
    await(() -> writes.size() >= goal);
  }

  void await(BooleanSupplier condition) {
    Await.until(condition, nodes::toString);
  }

  /** The longest time without a confirmed write since a moment. */
  long longestStallMs(long sinceNanos) {
    long longest = 0;
    long previous = sinceNanos;
    for (long ended : writes.stream().mapToLong(Write::endedNanos).sorted().toArray()) {
      longest = Math.max(longest, ended - previous);
      previous = Math.max(previous, ended);
    }
    return longest / 1_000_000;
  }

  /** Every write stays where it was confirmed, on every node, and no read missed an earlier one. */
  void assertHistoryHolds() throws IOException {
    settle();
    List<Write> confirmed = List.copyOf(writes);
    long end = confirmed.stream().mapToLong(Write::place).max().orElseThrow();
    awaitWrites(200);
    for (Node node : nodes) {
      long[] ledger = node.ledgerOfAtLeast(end);
      assertThat(confirmed).allMatch(write -> ledger[(int) write.place() - 1] == write.number());
      assertThat(Arrays.stream(ledger).distinct().count()).isEqualTo(ledger.length);
    }
    NavigableMap<Long, Long> placeByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    confirmed.forEach(write -> placeByTime.merge(write.endedNanos(), write.place(), Math::max));
    long furthest = 0;
    for (Map.Entry<Long, Long> entry : placeByTime.entrySet()) {
      furthest = Math.max(furthest, entry.getValue());
      entry.setValue(furthest);
    }
    assertThat(List.copyOf(reads))
        .isNotEmpty()
        .allMatch(read -> read.size() >= placeByTime.lowerEntry(read.beganNanos()).getValue());
  }

  @Override
  public void close() {
    nodes.stream().filter(node -> node.process != null).forEach(Node::kill);
  }

  final class Node {
    final Folder folder;

    /** See bad-disk.c. */
    final Path badDisk;

    volatile Phase phase = Phase.STOPPED;
    volatile long term;
    private final int port = FreePorts.next();
    private volatile long[] ledger = {};
    private Process process;
    private Thread listener;

    private Node(Folder folder, Path badDisk) {
      this.folder = folder;
      this.badDisk = badDisk;
    }

    void start() throws IOException {
      List<String> command = new ArrayList<>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.addAll(List.of("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
      command.addAll(
          List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
      command.add("-Dtern.log=" + System.getProperty("tern.log", "OFF"));
      command.addAll(
          List.of("-cp", System.getProperty("java.class.path"), ReplicaProcess.class.getName()));
      command.addAll(
          List.of(
              cluster,
              folder.path().toString(),
              String.valueOf(++starts << 32),
              String.valueOf(port)));
      nodes.forEach(node -> command.add(String.valueOf(node.port)));
      ProcessBuilder builder = new ProcessBuilder(command).redirectError(Redirect.INHERIT);
      if (preload != null) {
        builder
            .environment()
            .putAll(Map.of("LD_PRELOAD", preload.toString(), "BAD_DISK", badDisk.toString()));
      }
      process = builder.start();
      BufferedReader output = process.inputReader();
      listener = Thread.ofPlatform().daemon().start(() -> output.lines().forEach(this::note));
    }

    private void note(String line) {
      String[] words = line.split(" ", -1);
      switch (words[0]) {
        case "health" -> {
          term = Long.parseLong(words[2]);
          phase = Phase.valueOf(words[1]);
        }
        case "wrote" ->
            writes.add(new Write(numbers(words)[0], numbers(words)[1], numbers(words)[2]));
        case "read" -> reads.add(new Read(numbers(words)[0], numbers(words)[1]));
        case "ledger" -> ledger = numbers(words);
        default -> System.err.println(line);
      }
    }

    private static long[] numbers(String[] words) {
      return Arrays.stream(words)
          .skip(1)
          .filter(word -> !word.isEmpty())
          .mapToLong(Long::parseLong)
          .toArray();
    }

    private long[] ledgerOfAtLeast(long size) throws IOException {
      ledger = new long[0];
      for (int attempt = 0; attempt < 300 && ledger.length < size; attempt++) {
        process.getOutputStream().write('\n');
        process.getOutputStream().flush();
        Await.ms(200);
      }
      return ledger;
    }

    /** In one step, for a sync that finds the file still empty is only slow, and succeeds. */
    void fillDisk() throws IOException {
      Path staged = Files.writeString(badDisk.resolveSibling("full-disk"), "full");
      Files.move(staged, badDisk, StandardCopyOption.ATOMIC_MOVE);
    }

    void kill() {
      process
          .toHandle()
          .destroyForcibly(); // Unlike Process's, this leaves its last words readable.
      awaitExit();
    }

    void stop() throws IOException {
      process.getOutputStream().close();
      awaitExit();
      assertThat(process.exitValue()).isZero();
    }

    private void awaitExit() {
      process.onExit().orTimeout(60, TimeUnit.SECONDS).join();
      await(() -> !listener.isAlive());
      phase = Phase.STOPPED;
    }

    void signal(String name) throws IOException {
      Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start();
      assertThat(kill.onExit().join().exitValue()).isZero();
    }

    boolean isAlive() {
      return process.isAlive();
    }

    @Override
    public String toString() {
      return (process == null || isAlive() ? "" : "dead, last ") + phase + " in term " + term;
    }
  }
}
