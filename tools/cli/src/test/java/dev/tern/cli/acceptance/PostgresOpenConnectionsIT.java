package dev.tern.cli.acceptance;

import static dev.tern.testkit.contract.Batch.commitOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.port.Result;
import dev.tern.core.store.Store;
import dev.tern.local.ClusterSpec;
import dev.tern.store.postgres.PostgresDatabase;
import dev.tern.store.postgres.PostgresStore;
import dev.tern.testkit.contract.Batch;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What was checked when a connection was made must hold for as long as it is used. */
final class PostgresOpenConnectionsIT {
  private final Transport transport = Transport.client(TransportSettings.of("tern", "here"));
  private final Endpoint loop = transport.endpoint(0);
  private PostgresServer server;

  /** Of the first epoch of shard 0. */
  private int token;

  @BeforeEach
  void start() throws IOException {
    server = new PostgresServer();
  }

  @AfterEach
  void stop() {
    transport.close();
    server.close();
  }

  @Test
  void aClusterThatNeedsMoreConnectionsThanAreFreeIsNotStarted() throws IOException {
    try (var cluster = new TestCluster(PostgresOpenConnectionsIT.class)) {
      var up =
          cluster.attempt(
              "up --regions 3 --loops 4 --heap-mib 384 --postgres %s --base-port %d"
                  .formatted(server.url(), ClusterSpec.freeBasePort()));

      assertThat(up.exitCode()).isOne();
      assertThat(up.output()).contains("needs up to 180 connections", "max_connections");
    }
  }

  @Test
  void theLimitsOfARoleAndOfItsDatabaseCountToo() throws SQLException {
    server.execute("CREATE ROLE studio LOGIN CONNECTION LIMIT 7");
    String url = server.url().replaceFirst("user=\\w+", "user=studio");
    assertThat(PostgresDatabase.freeConnections(url)).isEqualTo(7);

    server.execute("ALTER DATABASE postgres CONNECTION LIMIT 5");
    assertThat(PostgresDatabase.freeConnections(url)).isBetween(1, 5);
    assertThat(PostgresDatabase.freeConnections(server.url())).isGreaterThan(7);
  }

  @Test
  void anOldNodeDoesNotWriteIntoTheSchemaThatTookThePlaceOfItsOwn() throws SQLException {
    try (PostgresStore old = open()) {
      fence(old, 1);
      commit(old, 1, "old");
      server.execute("DROP SCHEMA oregon CASCADE");
      try (PostgresStore fresh = open()) {
        fence(fresh, 1);
        commit(fresh, 1, "first");

        commit(old, 2, "written by the old node");
        assertThat(commit(fresh, 2, "second")).isInstanceOf(Result.Ok.class);

        assertThat(read(fresh, 2)).isEqualTo("second");
      }
    }
  }

  @Test
  void aServerWithNoSynchronousStandbyIsRefused() throws SQLException, InterruptedException {
    assertThatThrownBy(() -> PostgresDatabase.provision(server.url(), "oregon", 1, true))
        .hasMessageContaining("no synchronous standby");
    String identity = PostgresDatabase.provision(server.url(), "oregon", 1, false).identity();
    try (PostgresStore lax = open();
        PostgresStore strict =
            new PostgresStore(loop, new PostgresDatabase(server.url(), "oregon", identity, true))) {
      fence(lax, 1);
      assertThat(commit(strict, 1, "on one disk")).isNotInstanceOf(Result.Ok.class);

      configure("synchronous_standby_names = 'other'");
      assertThat(lookUps(strict)).allMatch(Result.Ok.class::isInstance);
      configure("synchronous_standby_names = ''");
      assertThat(lookUps(strict)).noneMatch(Result.Ok.class::isInstance);
    }
  }

  @Test
  void anOldNodeDoesNotFenceTheSchemaThatTookThePlaceOfItsOwn() throws SQLException {
    try (PostgresStore old = open()) {
      fence(old, 5000);
      server.execute("DROP SCHEMA oregon CASCADE");
      try (PostgresStore fresh = open()) {
        fence(old, 5001);

        assertThat(fence(fresh, 1))
            .isNotEqualTo(new Result.Ok<>(new Store.Fence(Store.DECLINED, Store.NO_COLD_START)));
      }
    }
  }

  @Test
  void anOldNodeReadsNothingFromTheSchemaThatTookThePlaceOfItsOwn() throws SQLException {
    try (PostgresStore old = open()) {
      fence(old, 1);
      assertThat(lookUps(old)).hasOnlyElementsOfType(Result.Ok.class);
      server.execute("ALTER SCHEMA oregon RENAME TO former");
      try (PostgresStore fresh = open()) {
        fence(fresh, 1);

        assertThat(lookUps(old)).hasOnlyElementsOfType(Result.Failed.class);
        assertThat(fence(old, 1)).isInstanceOf(Result.Failed.class);
        assertThat(fence(old, 1).toString()).contains("another store");
      }
    }
  }

  @Test
  void nothingIsConfirmedOnceTheServerHasFsyncOff() throws SQLException, InterruptedException {
    try (PostgresStore store = open()) {
      fence(store, 1);
      assertThat(commit(store, 1, "1")).isInstanceOf(Result.Ok.class);
      configure("fsync = off");

      assertThat(commit(store, 2, "2")).isInstanceOf(Result.Failed.class);
      assertThat(commit(store, 2, "2").toString()).contains("fsync off");
    }
  }

  @Test
  void aCommitIsDurableAfterTheServersOwnSettingIsLowered()
      throws SQLException, InterruptedException {
    configure("synchronous_commit = remote_apply");
    try (PostgresStore store = open()) {
      fence(store, 1);
      commit(store, 1, "1");
      configure("synchronous_commit = off");
      int last = 20;
      for (int sequence = 2; sequence <= last; sequence++) {
        assertThat(commit(store, sequence, "" + sequence)).isInstanceOf(Result.Ok.class);
      }
      server.crash();
      server.start();

      assertThat(read(store, 0)).isEqualTo("" + last);
    }
  }

  @Test
  void aWarningAtLoginIsNotTakenForOneOfACommit() throws SQLException {
    server.execute("ALTER DATABASE postgres SET default_text_search_config = 'gone'");
    try (PostgresStore store = open()) {
      assertThat(fence(store, 1)).isInstanceOf(Result.Ok.class);
      assertThat(commit(store, 1, "1")).isInstanceOf(Result.Ok.class);
    }
  }

  @Test
  void aCommitThatWaitsForAnAbsentStandbyIsNotJoinedByMore() throws SQLException {
    try (PostgresStore store = open()) {
      fence(store, 1);
      server.execute("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
      server.crash();
      server.start();

      Patience.until(
          "the refusal of a second connection",
          () -> commit(store, 1, "1").toString(),
          it -> it.contains("synchronous standby"));

      assertThat(
              server.execute(
                  "SELECT FROM pg_stat_activity WHERE application_name = 'tern' AND state = 'active'"))
          .isOne();
      server.execute("ALTER SYSTEM SET synchronous_standby_names = ''");
      server.execute("SELECT pg_reload_conf()");
      Patience.until("a commit", () -> commit(store, 1, "1"), Result.Ok.class::isInstance);
    }
  }

  @Test
  void aUrlOfTwoHostsFindsItsPasswordUnderEither(@TempDir Path home)
      throws IOException, SQLException {
    server.execute("CREATE ROLE game SUPERUSER LOGIN PASSWORD 'lantern'");
    server.askPasswordOf("game");
    server.crash();
    server.start();
    String url =
        server.url().replaceFirst("127.0.0.1:(\\d+)", "$0,localhost:$1").replace("=tern", "=game");
    Path passwords =
        Files.writeString(home.resolve("pgpass"), "localhost:*:postgres:game:lantern\n");
    System.setProperty("org.postgresql.pgpassfile", passwords.toString());
    try {
      assertThat(PostgresDatabase.provision(url, "oregon", 1, false).holdsStore()).isTrue();
    } finally {
      System.clearProperty("org.postgresql.pgpassfile");
    }
  }

  private void configure(String setting) throws InterruptedException {
    server.execute("ALTER SYSTEM SET " + setting);
    server.execute("SELECT pg_reload_conf()");
    Thread.sleep(500);
  }

  private PostgresStore open() throws SQLException {
    return new PostgresStore(loop, PostgresDatabase.provision(server.url(), "oregon", 1, false));
  }

  private Result<Store.Fence> fence(Store store, long assignment) {
    Result<Store.Fence> result = ask(done -> store.fence(0, assignment, done));
    if (result instanceof Result.Ok<Store.Fence>(Store.Fence it) && it.epoch() == 1) {
      token = it.token();
    }
    return result;
  }

  private Result<int[]> commit(Store store, int sequence, String value) {
    return ask(
        done ->
            store.commit(
                0, commitOf(new Batch(0, 1, sequence).bearing(token).put("k", value)), done));
  }

  /** A read, a scan and a check, each of which has a connection of its own. */
  private List<Result<?>> lookUps(Store store) {
    Store.Mark mark = new Store.Mark(0, 1, token, 0);
    byte[] key = "k".getBytes(UTF_8);
    return List.of(
        this.<Optional<byte[]>>ask(done -> store.read(mark, key, done)),
        this.<Store.Page>ask(done -> store.scan(mark, new byte[0], key, 1000, done)),
        this.<int[]>ask(done -> store.check(0, commitOf(new Batch(0, 1, 0).bearing(token)), done)));
  }

  private String read(Store store, int sequence) {
    Result<Optional<byte[]>> found =
        ask(done -> store.read(new Store.Mark(0, 1, token, sequence), "k".getBytes(UTF_8), done));
    return found instanceof Result.Ok<Optional<byte[]>> it
        ? new String(it.value().orElseThrow(), UTF_8)
        : found.toString();
  }

  private <T> Result<T> ask(Consumer<Consumer<Result<T>>> call) {
    CompletableFuture<Result<T>> result = new CompletableFuture<>();
    loop.execute(() -> call.accept(result::complete));
    return result.join();
  }
}
