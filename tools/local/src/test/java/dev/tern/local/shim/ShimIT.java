package dev.tern.local.shim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

@EnabledOnOs(OS.LINUX)
class ShimIT {
  @TempDir static Path built;
  @TempDir Path folder;

  private Path data;
  private Shim shim;
  private Process puppet;

  @BeforeAll
  static void compile() throws IOException, InterruptedException {
    ShimLibrary.compile(built);
  }

  @BeforeEach
  void start() throws IOException {
    data = Files.createDirectories(folder.resolve("data")).toRealPath();
    shim = new Shim(folder, data);
    startPuppet(Map.of());
  }

  private void startPuppet(Map<String, String> environment) throws IOException {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Djava.net.preferIPv4Stack=true",
            "-Djava.io.tmpdir=" + folder,
            "-XX:+PerfDisableSharedMem",
            "-cp",
            System.getProperty("java.class.path"),
            Puppet.class.getName(),
            data.toString());
    builder.environment().putAll(shim.beginRun(ShimLibrary.in(built), 0, 1));
    builder.environment().putAll(environment);
    puppet = builder.redirectError(folder.resolve("errors").toFile()).start();
  }

  @AfterEach
  void kill() throws InterruptedException {
    puppet.destroyForcibly().waitFor();
  }

  @Test
  void anUnsyncedAppendVanishesAndASyncedOneStays() throws Exception {
    run("append kept log", "sync log", "append lost log");
    assertThat(data.resolve("log")).hasContent("keptlost");
    losePower();
    assertThat(data.resolve("log")).hasContent("kept");
  }

  @Test
  void unsyncedOverwritesAreUndoneToTheLastSyncOfTheirOwnFile() throws Exception {
    run("append 00000000 a", "sync a", "append 00000000 b", "sync b");
    run(
        "overwrite BB 0 b",
        "overwrite 11 0 a",
        "sync a",
        "overwrite 222 1 a",
        "overwrite 33333333 2 a");
    assertThat(data.resolve("a")).hasContent("1233333333");
    losePower();
    assertThat(data.resolve("a")).hasContent("11000000");
    assertThat(data.resolve("b")).hasContent("00000000");
  }

  @Test
  void closingAndRenamingSaveNothing() throws Exception {
    run("append kept old", "sync old", "append lost old", "close old", "rename old new");
    losePower();
    assertThat(data.resolve("new")).hasContent("kept");
  }

  @Test
  void aSyncCountsThroughAnyDescriptor() throws Exception {
    run("append kept log", "close log", "sync-read-only log");
    losePower();
    assertThat(data.resolve("log")).hasContent("kept");
  }

  @Test
  void aNewFileInheritsNothingFromADeletedOne() throws Exception {
    run("append 0000 old", "sync old", "overwrite 11 0 old", "close old", "delete old");
    run("append lost new");
    losePower();
    assertThat(data.resolve("new")).isEmptyFile();
  }

  @Test
  void whatFollowsATruncationIsUnsynced() throws Exception {
    run("append 12345678 log", "sync log", "truncate 2 log", "append lost log");
    losePower();
    assertThat(data.resolve("log")).hasContent("12");
  }

  @Test
  void anEarlierRunsBytesCountAsSynced() throws Exception {
    Files.writeString(data.resolve("log"), "kept");
    run("overwrite LOST 2 log");
    losePower();
    assertThat(data.resolve("log")).hasContent("kept");
  }

  @Test
  void rocksDbKeepsOnlyItsSyncedWrites()
      throws IOException, InterruptedException, RocksDBException {
    run("put synced db", "put unsynced db");
    losePower();
    try (RocksDB database = RocksDB.open(data.resolve("db").toString())) {
      assertThat(database.get("synced".getBytes(UTF_8))).isNotNull();
      assertThat(database.get("unsynced".getBytes(UTF_8))).isNull();
    }
  }

  @Test
  void syncsAreDelayed() throws IOException {
    run("append x log");
    shim.delaySyncs(300, 300, 300);
    long startNanos = System.nanoTime();
    run("sync log");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(300));
  }

  @Test
  void aFullDiskTakesOverwritesOnly() throws IOException {
    run("append 00 log");
    shim.fillDisk(true);
    assertThat(ask("append 2 log")).contains("No space left");
    run("overwrite 11 0 log");
    shim.fillDisk(false);
    run("append 3 log");
    assertThat(data.resolve("log")).hasContent("113");
  }

  @Test
  void theWallClockStepsAndStepsBack() throws IOException {
    for (long offsetMs : new long[] {3_600_500, -3_600_500, 0}) {
      shim.offsetClock(offsetMs);
      long beforeMs = System.currentTimeMillis();
      long seenMs = Long.parseLong(ask("clock"));
      assertThat(seenMs - offsetMs).isBetween(beforeMs, System.currentTimeMillis());
    }
  }

  @Test
  void isolationSilencesServersButNotClients() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port = Integer.parseInt(ask("echo"));
    try (var client = new Socket(loopback, port);
        var server = new Socket(loopback, port, InetAddress.getByName(Shim.EMULATOR_SOURCE), 0)) {
      assertThat(echo(server, 1)).isEqualTo(1);
      shim.isolate(true);
      assertThat(echo(client, 2)).isEqualTo(2);
      server.setSoTimeout(1000);
      assertThatThrownBy(() -> echo(server, 3)).isInstanceOf(SocketTimeoutException.class);

      shim.isolate(false);
      server.setSoTimeout(30_000);
      assertThatThrownBy(() -> echo(server, 4))
          .as("a stream with a hole in it")
          .isNotInstanceOf(SocketTimeoutException.class);
    }
    try (var server = new Socket(loopback, port, InetAddress.getByName(Shim.EMULATOR_SOURCE), 0)) {
      assertThat(echo(server, 5)).isEqualTo(5);
    }
  }

  @Test
  void syncsAreCountedWhereTheBenchmarkReadsThem() throws IOException {
    run("append x log", "sync log", "append y log", "sync log", "append z log");
    var control = ByteBuffer.wrap(Files.readAllBytes(folder.resolve("shim.control")));
    assertThat(control.order(ByteOrder.LITTLE_ENDIAN).getLong(48)).isEqualTo(2);
  }

  @Test
  void sendsWaitOneDelayForAServerAndTwoForAClient() throws IOException, InterruptedException {
    int port = echoWithDelay(Duration.ofMillis(120));
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var client = new Socket(loopback, port);
        var server = new Socket(loopback, port, InetAddress.getByName(Shim.EMULATOR_SOURCE), 0)) {
      // A send may leave a sixth of the delay early.
      assertThat(timeEcho(server)).isGreaterThan(Duration.ofMillis(100));
      assertThat(timeEcho(client)).isGreaterThan(Duration.ofMillis(220));
    }
  }

  @Test
  void delayedBytesArriveWholeAndInOrderThoughTheSenderCloses()
      throws IOException, InterruptedException {
    var sent = new byte[1 << 16];
    new Random(1).nextBytes(sent);
    try (var client =
        new Socket(InetAddress.getLoopbackAddress(), echoWithDelay(Duration.ofMillis(120)))) {
      client.getOutputStream().write(sent);
      client.shutdownOutput();
      assertThat(client.getInputStream().readAllBytes()).isEqualTo(sent);
    }
  }

  @Test
  void aDelayThatIsNoNumberStopsTheNode() throws IOException, InterruptedException {
    kill();
    startPuppet(Map.of("TERN_SHIM_LAN_US", "1.3ms"));
    assertThat(puppet.waitFor()).isEqualTo(1);
    assertThat(folder.resolve("errors")).content().contains("must be a whole number", "1.3ms");
  }

  private int echoWithDelay(Duration delay) throws IOException, InterruptedException {
    kill();
    startPuppet(Map.of("TERN_SHIM_LAN_US", Long.toString(delay.toNanos() / 1000)));
    return Integer.parseInt(ask("echo"));
  }

  private static Duration timeEcho(Socket socket) throws IOException {
    long startNanos = System.nanoTime();
    assertThat(echo(socket, 7)).isEqualTo(7);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private static int echo(Socket socket, int value) throws IOException {
    socket.getOutputStream().write(value);
    return new DataInputStream(socket.getInputStream()).readByte();
  }

  private void losePower() throws InterruptedException {
    kill();
    shim.dropUnsyncedWrites();
  }

  private void run(String... commands) throws IOException {
    for (String command : commands) {
      assertThat(ask(command)).as(command).isEqualTo("ok");
    }
  }

  private String ask(String command) throws IOException {
    puppet.outputWriter().write(command + "\n");
    puppet.outputWriter().flush();
    String answer = puppet.inputReader().readLine();
    assertThat(answer).as(Files.readString(folder.resolve("errors"))).isNotNull();
    return answer;
  }
}
