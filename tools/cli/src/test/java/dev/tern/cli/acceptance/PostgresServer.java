package dev.tern.cli.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.FileTrees;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A real PostgreSQL server of a test's own, on loopback. */
final class PostgresServer implements AutoCloseable {
  private final Path folder;
  private final int port = ClusterSpec.freeBasePort();

  PostgresServer() throws IOException {
    folder = Files.createTempDirectory("tern-postgres-");
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    run("initdb", "--pgdata=data", "--username=tern", "--auth=trust", "--no-sync", "--no-locale");
    start();
  }

  String url() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=tern";
  }

  void start() {
    String options = "-p " + port + " -c listen_addresses=127.0.0.1 -c unix_socket_directories=";
    run("pg_ctl", "start", "--pgdata=data", "--log=log", "--options=" + options);
  }

  /** From the next start on, this user must give its password. */
  void askPasswordOf(String user) throws IOException {
    Path rules = folder.resolve("data/pg_hba.conf");
    Files.writeString(
        rules, "host all " + user + " 127.0.0.1/32 scram-sha-256\n" + Files.readString(rules));
  }

  /** Ends every process at once, with no checkpoint. The next start recovers from the log. */
  void crash() {
    run("pg_ctl", "stop", "--pgdata=data", "--mode=immediate");
  }

  /** Runs a statement, and returns how many rows it gave. */
  int execute(String sql) {
    try (Connection connection = DriverManager.getConnection(url());
        Statement statement = connection.createStatement()) {
      int count = 0;
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          count++;
        }
      }
      return count;
    } catch (SQLException e) {
      throw new AssertionError(sql, e);
    }
  }

  @Override
  public void close() {
    try {
      crash();
    } finally {
      FileTrees.delete(folder);
    }
  }

  private void run(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
    }
    command.add(find(program));
    command.addAll(List.of(arguments));
    try {
      Process process =
          new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.onExit().join().exitValue()).as("%s said: %s", command, output).isZero();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Debian keeps the server's programs off the path. */
  private static String find(String program) {
    return Stream.ofNullable(new File("/usr/lib/postgresql").listFiles())
        .flatMap(Stream::of)
        .map(version -> new File(version, "bin/" + program))
        .filter(File::canExecute)
        .map(File::toString)
        .max(String::compareTo)
        .orElse(program);
  }
}
