package dev.tern.cli.acceptance;

import static dev.tern.testkit.contract.Batch.commitOf;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.port.Result;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store;
import dev.tern.store.postgres.PostgresDatabase;
import dev.tern.store.postgres.PostgresStore;
import dev.tern.store.postgres.StoppedDatabase;
import dev.tern.testkit.contract.Batch;
import dev.tern.testkit.contract.StoreContract;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The contract of every store, and the ways in which a database could pass off a loss as saved. */
class PostgresStoreIT extends StoreContract {
  private static final String WAITING = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  private static PostgresServer server;
  private static Transport transport;
  private static Endpoint loop;
  private static PostgresStore shared;

  /** Of the latest epochs of shards 0 and 1. */
  private final int[] tokens = new int[2];

  @BeforeAll
  static void start() throws IOException, SQLException {
    server = new PostgresServer();
    transport = Transport.client(TransportSettings.of("tern", "here"));
    loop = transport.endpoint(0);
    shared = open(server, "contract");
  }

  @AfterAll
  static void stop() {
    shared.close();
    transport.close();
    server.close();
  }

  @Override
  protected void drive(Consumer<Store> calls, CompletableFuture<?> answered) {
    loop.execute(() -> calls.accept(shared));
    answered.orTimeout(30, SECONDS).join();
  }

  @Test
  void aCommitThatNoStandbyHasIsNotConfirmedEvenIfItsWaitIsCancelled()
      throws IOException, SQLException {
    try (PostgresServer own = new PostgresServer();
        PostgresStore store = open(own, "standby")) {
      assertThat(fence(store).join())
          .isEqualTo(new Result.Ok<>(new Store.Fence(1, Store.NO_COLD_START, tokens[0])));
      own.execute("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
      own.crash();
      own.start();

      // The second try finds its batch already applied, and must wait all the same.
      for (int tries = 0; tries < 2; tries++) {
        CompletableFuture<Result<int[]>> commit = commit(store, 1);
        Patience.until("the commit to wait", () -> own.execute("SELECT" + WAITING), it -> it == 1);
        own.execute("SELECT pg_cancel_backend(pid)" + WAITING);
        assertThat(commit.join()).isInstanceOf(Result.Failed.class);
      }
    }
  }

  @Test
  void aDatabaseThatHasGoneBackInTimeTakesNothingMore() throws SQLException {
    try (PostgresStore store = open(server, "rewound")) {
      fence(store).join();
      assertThat(commit(store, 1).join()).isInstanceOf(Result.Ok.class);

      server.execute("UPDATE rewound.shards SET sequence = 0");
      assertThat(commit(store, 2).join()).isInstanceOf(Result.Failed.class);
      server.execute("UPDATE rewound.shards SET epoch = 0");
      assertThat(commit(store, 1).join()).isInstanceOf(Result.Failed.class);
    }
  }

  @Test
  void theOwnerOfAnEpochThatWasLostAndGrantedAgainHasNothingConfirmed() throws SQLException {
    try (PostgresStore store = open(server, "twice")) {
      fence(store).join();
      int lost = tokens[0];
      server.execute("UPDATE twice.shards SET epoch = 0, token = 0");
      fence(store).join();
      assertThat(staleIn(commit(store, 1))).isEmpty();

      tokens[0] = lost;

      assertThat(staleIn(commit(store, 1))).containsExactly(0);
      assertThat(staleIn(commit(store, 2))).containsExactly(0);
    }
  }

  @Test
  void tablesFromBeforeThereWereTokensAreReadAsTheyAreAndUpgradedByTheFirstHosts()
      throws SQLException {
    PostgresDatabase database = PostgresDatabase.provision(server.url(), "older", 1, false);
    String upgraded =
        "SELECT FROM pg_attribute WHERE attrelid = 'older.shards'::regclass AND attname = 'token'";
    server.execute(
        """
        ALTER TABLE older.shards DROP COLUMN token;
        DROP FUNCTION older.fence, older.commit_batches;
        CREATE FUNCTION older.fence(int[], bigint[]) RETURNS int LANGUAGE sql AS 'SELECT 1';
        UPDATE older.shards SET epoch = 7, sequence = 3;
        INSERT INTO older.entries VALUES (0, 'k', 'old')""");
    try (StoppedDatabase stopped = new StoppedDatabase(database)) {
      assertThat(stopped.entries(0)).hasSize(1);
    }
    assertThat(server.execute(upgraded)).isZero();

    try (PostgresStore store = new PostgresStore(loop, database);
        PostgresStore other = new PostgresStore(loop, database)) {
      var fences = List.of(fence(store, 0), fence(other, 1));
      assertThat(fences).allMatch(it -> it.join() instanceof Result.Ok);
      assertThat(staleIn(commit(store, new Batch(0, 8, 1).append("k", "new")))).isEmpty();
    }
    assertThat(server.execute(upgraded)).isOne();
    assertThat(server.execute("SELECT FROM older.entries WHERE value = 'oldnew'")).isOne();
  }

  private static int[] staleIn(CompletableFuture<Result<int[]>> commit) {
    return ((Result.Ok<int[]>) commit.join()).value();
  }

  @Test
  void anEmptyDatabaseAtTheSameAddressIsNotUsed() throws SQLException {
    try (PostgresStore store = open(server, "replaced")) {
      server.execute("DROP SCHEMA replaced CASCADE");
      PostgresDatabase.provision(server.url(), "replaced", 1, false);

      assertThat(fence(store).join().toString()).contains("another store");
    }
  }

  @Test
  void aNewClusterTakesOverUnusedTablesButNotAnothersData() throws SQLException {
    PostgresDatabase abandoned = PostgresDatabase.provision(server.url(), "taken", 7, false);
    assertThat(PostgresDatabase.provision(server.url(), "taken", 7, false)).isEqualTo(abandoned);

    try (PostgresStore store = open(server, "taken")) {
      assertThat(abandoned.holdsStore()).isFalse();
      assertThat(fence(store).join()).isInstanceOf(Result.Ok.class);
    }

    assertThatThrownBy(() -> PostgresDatabase.provision(server.url(), "taken", 7, false))
        .hasMessageContaining("data of another cluster");
  }

  @Test
  void aRegionIsNotFoundedOnTheDataOfAnEarlierOneOfItsName() throws SQLException {
    try (PostgresStore store = open(server, "rejoined")) {
      assertThat(fence(store).join()).isInstanceOf(Result.Ok.class);
    }

    assertThatThrownBy(() -> PostgresDatabase.provision(server.url(), "rejoined", 1, false))
        .hasMessageContaining("an earlier region of this name");

    PostgresDatabase.drop(server.url(), "rejoined");
    assertThat(PostgresDatabase.provision(server.url(), "rejoined", 1, false).holdsStore())
        .isTrue();
  }

  @Test
  void twoRegionsNeverShareTablesWhateverTheUrlSaysOrHowLongTheirNamesAre() throws SQLException {
    server.execute("CREATE SCHEMA games");
    String url = server.url() + "&currentSchema=games";
    String cluster = "c".repeat(62) + "_";

    assertThat(PostgresDatabase.provision(url, "tern_east", 1, false).identity())
        .isNotEqualTo(PostgresDatabase.provision(url, "tern_west", 1, false).identity());
    assertThatThrownBy(() -> PostgresDatabase.provision(server.url(), cluster + "east", 1, false))
        .hasMessageContaining("too long");
  }

  @Test
  void aSmallReadDoesNotWaitForAllTheLargeOnesBeforeIt() throws SQLException {
    try (PostgresStore store = open(server, "burst")) {
      fence(store).join();
      server.execute(
          "INSERT INTO burst.entries (shard, key, value) SELECT 0, int4send(n),"
              + " repeat('x', 1000000)::bytea FROM generate_series(0, 99) n");
      List<Integer> sizes = new ArrayList<>();
      CompletableFuture<Void> all = new CompletableFuture<>();
      Consumer<Optional<byte[]>> note =
          value -> {
            sizes.add(value.map(it -> it.length).orElse(0));
            if (sizes.size() == 101) {
              all.complete(null);
            }
          };
      // The loop takes no answer until it has asked for all.
      loop.execute(() -> IntStream.rangeClosed(0, 100).forEach(n -> read(store, n, note)));
      all.orTimeout(120, SECONDS).join();

      assertThat(sizes).filteredOn(it -> it == 1_000_000).hasSize(100);
      assertThat(sizes.indexOf(0)).as("large answers before the small one").isLessThan(50);
    }
  }

  @Test
  void aCommitThatTheDatabaseWillNeverTakeFailsForGoodAndAlone() throws SQLException {
    try (PostgresStore store = open(server, "never")) {
      fence(store).join();
      fence(store, 1).join();
      byte[] noise = new byte[8000];
      new Random(1).nextBytes(noise);
      String beyondTheIndex = HexFormat.of().formatHex(noise);

      // The first has to connect, and the other two share the next statement.
      var first = commit(store, 1);
      var bad = commit(store, new Batch(1, 1, 1).put(beyondTheIndex, "v"));
      var good = commit(store, 2);

      assertThat(bad.join())
          .isInstanceOfSatisfying(Result.Failed.class, it -> assertThat(it.forGood()).isTrue());
      assertThat(List.of(first.join(), good.join())).allMatch(Result.Ok.class::isInstance);
    }
  }

  /** A trigger stands in for the stop before a wraparound, which has the code of a limit too. */
  @Test
  void aDatabaseThatTakesNoWriteUntilItIsVacuumedFailsNoCommitForGood() throws SQLException {
    try (PostgresStore store = open(server, "wrapped")) {
      fence(store).join();
      server.execute(
          """
          CREATE FUNCTION wrapped.refuse() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN RAISE ''no more ids'' USING ERRCODE = ''54000''; END';
          CREATE TRIGGER refuse BEFORE UPDATE ON wrapped.shards
            FOR EACH ROW EXECUTE FUNCTION wrapped.refuse()""");
      assertThat(commit(store, 1).join())
          .isInstanceOfSatisfying(Result.Failed.class, it -> assertThat(it.forGood()).isFalse());

      server.execute("DROP TRIGGER refuse ON wrapped.shards");
      Patience.until("the repeat", () -> commit(store, 1).join(), Result.Ok.class::isInstance);
    }
  }

  @Test
  void aLargeCommitIsGivenTimeToArrive() throws SQLException {
    try (PostgresStore store = open(server, "slow")) {
      fence(store).join();
      server.execute(
          """
          CREATE FUNCTION slow.dawdle() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep(2); RETURN NULL; END';
          CREATE TRIGGER dawdle AFTER INSERT ON slow.entries
            FOR EACH ROW EXECUTE FUNCTION slow.dawdle()""");

      assertThat(commit(store, new Batch(0, 1, 1).put("k", "v".repeat(8 << 20))).join())
          .isInstanceOf(Result.Ok.class);
    }
  }

  @Test
  void aFenceThatWaitsBehindOthersOfItsShardIsGivenTime() throws SQLException {
    try (PostgresStore store = open(server, "queued")) {
      server.execute(
          """
          CREATE FUNCTION queued.dawdle() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep(0.01); RETURN NEW; END';
          CREATE TRIGGER dawdle BEFORE UPDATE ON queued.shards
            FOR EACH ROW EXECUTE FUNCTION queued.dawdle()""");

      var fences = Stream.generate(() -> fence(store)).limit(300).toList();

      assertThat(fences).allMatch(it -> it.join() instanceof Result.Ok);
    }
  }

  @Test
  void noHostWritesDuringAPauseAndOneThatIsLeftEndsByItselfWithItsView() throws SQLException {
    try (PostgresStore pausing = open(server, "paused");
        PostgresStore writing = open(server, "paused")) {
      fence(writing).join();
      assertThat(step(pausing, 1, Cuts.Step.PAUSE)).isInstanceOf(Result.Ok.class);

      commit(writing, 1);
      Patience.until(
          "the commit to wait",
          () -> server.execute("SELECT FROM pg_locks WHERE NOT granted"),
          it -> it == 1);
      Patience.until(
          "the commit to pass", () -> server.execute("SELECT FROM paused.entries"), it -> it == 1);

      assertThat(step(pausing, 1, Cuts.Step.KEEP)).isInstanceOf(Result.Failed.class);
      assertThat(step(pausing, 1, Cuts.Step.KEEP))
          .as("a new connection does not pass for the view")
          .isInstanceOfSatisfying(Result.Failed.class, it -> assertThat(it.forGood()).isTrue());
    }
  }

  @Test
  void aViewThatIsReleasedLeavesNoTransactionOpen() throws SQLException {
    String open = "SELECT FROM pg_stat_activity WHERE state = 'idle in transaction'";
    try (PostgresStore store = open(server, "released")) {
      step(store, 1, Cuts.Step.PAUSE);
      assertThat(step(store, 1, Cuts.Step.KEEP)).isInstanceOf(Result.Ok.class);
      assertThat(server.execute(open)).isOne();

      step(store, 1, Cuts.Step.RELEASE);

      Patience.until("the transaction to end", () -> server.execute(open), it -> it == 0);
    }
  }

  private static Result<Cuts.Status> step(PostgresStore store, long cut, Cuts.Step step) {
    return PostgresStoreIT.<Cuts.Status>ask(store, (_, done) -> store.cuts().step(cut, step, done))
        .join();
  }

  /** Tries again after a failure, as a shard does. */
  private void read(Store store, int key, Consumer<Optional<byte[]>> then) {
    store.read(
        new Store.Mark(0, 1, tokens[0], 0),
        ByteBuffer.allocate(Integer.BYTES).putInt(key).array(),
        result -> {
          switch (result) {
            case Result.Ok<Optional<byte[]>> ok -> then.accept(ok.value());
            case Result.Failed<Optional<byte[]>> _ -> read(store, key, then);
          }
        });
  }

  private static PostgresStore open(PostgresServer at, String schema) throws SQLException {
    return new PostgresStore(loop, PostgresDatabase.provision(at.url(), schema, 1, false));
  }

  private CompletableFuture<Result<Store.Fence>> fence(Store store) {
    return fence(store, 0);
  }

  private CompletableFuture<Result<Store.Fence>> fence(Store store, int shard) {
    return PostgresStoreIT.<Store.Fence>ask(store, (it, done) -> it.fence(shard, 1, done))
        .thenApply(
            result -> {
              if (result instanceof Result.Ok<Store.Fence>(Store.Fence granted)) {
                tokens[shard] = granted.token();
              }
              return result;
            });
  }

  private CompletableFuture<Result<int[]>> commit(Store store, int sequence) {
    return commit(store, new Batch(0, 1, sequence).put("k", "v"));
  }

  private CompletableFuture<Result<int[]>> commit(Store store, Batch batch) {
    return ask(
        store, (it, done) -> it.commit(0, commitOf(batch.bearing(tokens[batch.shard()])), done));
  }

  private static <T> CompletableFuture<Result<T>> ask(
      Store store, BiConsumer<Store, Consumer<Result<T>>> call) {
    CompletableFuture<Result<T>> result = new CompletableFuture<>();
    loop.execute(() -> call.accept(store, result::complete));
    return result;
  }
}
