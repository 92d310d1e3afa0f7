package dev.tern.store.postgres;

import dev.tern.core.Check;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.Store;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Consecutive commits, merged so that each shard and each key is written once. */
final class MergedCommits {
  private static final int MOST_BYTES = 4 << 20;
  private static final String COMMIT =
      "SELECT * FROM commit_batches(?, ?, ?, ?, ?, ?, ?, ?, ?) WHERE " + PostgresDatabase.STILL_FIT;

  /** One shard's batches {@code first} to {@code last}, or with both 0 only a check. */
  private static final class Run {
    final int shard;
    final long epoch;
    final int token;
    final Map<byte[], Write> writes = new TreeMap<>(Arrays::compareUnsigned);
    long first;
    long last;

    Run(int shard, long epoch, int token) {
      this.shard = shard;
      this.epoch = epoch;
      this.token = token;
    }
  }

  private record Write(Operation operation, ByteArrayOutputStream value) {}

  private final Map<Integer, Run> runs = new HashMap<>();
  private final List<PostgresRequest<Commit, int[]>> requests = new ArrayList<>();
  private long bytes;

  /**
   * Carries out a round in as few transactions as it can. A run that the database has seen in part
   * is refused whole, so after a refusal each commit is tried on its own.
   */
  static void serve(Connection connection, List<PostgresRequest<Commit, int[]>> round)
      throws SQLException {
    MergedCommits open = new MergedCommits();
    for (PostgresRequest<Commit, int[]> request : round) {
      if (!open.isContinuedBy(request.question)) {
        open.run(connection);
        open = new MergedCommits();
      }
      open.add(request);
    }
    open.run(connection);
  }

  private boolean isContinuedBy(Commit commit) {
    return bytes < MOST_BYTES
        && BatchHeader.allOf(commit).stream()
            .allMatch(
                head ->
                    !(runs.get(head.shard()) instanceof Run run)
                        || (run.epoch == head.epoch()
                            && run.token == head.token()
                            && (head.sequence() == 0
                                || run.last == 0
                                || head.sequence() == run.last + 1)));
  }

  private void add(PostgresRequest<Commit, int[]> request) {
    requests.add(request);
    bytes += request.question.bytes().length;
    request.question.accept(
        new Commit.Visitor() {
          private Map<byte[], Write> writes = Map.of();

          @Override
          public boolean batch(int shard, long epoch, int token, long sequence) {
            Run run = runs.computeIfAbsent(shard, _ -> new Run(shard, epoch, token));
            run.first = run.first == 0 ? sequence : run.first;
            run.last = Math.max(run.last, sequence);
            writes = run.writes;
            return true;
          }

          @Override
          public void write(
              Operation operation, byte[] in, int keyAt, int keyLength, int at, int length) {
            Check.that(operation != Operation.PUT_STAGED, "a value was staged in PostgreSQL");
            writes
                .compute(
                    Arrays.copyOfRange(in, keyAt, keyAt + keyLength),
                    (_, earlier) ->
                        earlier == null || operation != Operation.APPEND
                            ? new Write(operation, new ByteArrayOutputStream(length))
                            : earlier.operation() == Operation.DELETE
                                ? new Write(Operation.PUT, earlier.value())
                                : earlier)
                .value()
                .write(in, at, length);
          }
        });
  }

  private void run(Connection connection) throws SQLException {
    Set<Integer> stale;
    Set<Integer> misplaced;
    try (PreparedStatement call = connection.prepareStatement(COMMIT)) {
      bind(call);
      try (ResultSet row = call.executeQuery()) {
        row.next();
        PostgresStore.requireNoWarning(call, row);
        stale = Set.of((Integer[]) row.getArray("stale").getArray());
        misplaced = Set.of((Integer[]) row.getArray("misplaced").getArray());
      }
    } catch (SQLException e) {
      if (!blamesTheData(e)) {
        throw e;
      }
      for (PostgresRequest<Commit, int[]> request : requests) {
        if (requests.size() > 1) {
          serve(connection, List.of(request));
        } else {
          requireWritable(connection);
          request.failForGood("PostgreSQL failed: " + e.getMessage());
        }
      }
      return;
    }
    for (PostgresRequest<Commit, int[]> request : requests) {
      List<Integer> shards =
          BatchHeader.allOf(request.question).stream().map(BatchHeader::shard).toList();
      if (shards.stream().noneMatch(misplaced::contains)) {
        request.succeed(shards.stream().filter(stale::contains).mapToInt(it -> it).toArray());
      } else if (requests.size() > 1) {
        serve(connection, List.of(request));
      } else {
        request.fail(Store.TOO_EARLY);
      }
    }
  }

  /**
   * Whether a value was bad, broke a constraint or passed a limit. A division by zero is {@link
   * PostgresDatabase#STILL_FIT}'s.
   */
  private static boolean blamesTheData(SQLException failure) {
    return failure.getSQLState() instanceof String state
        && Stream.of("22", "23", "54").anyMatch(state::startsWith)
        && !state.equals("22012");
  }

  /**
   * A key that is too long for the index has the same code as a database that hands out no more
   * transaction ids until it is vacuumed. The latter also refuses a write that has no data.
   */
  private static void requireWritable(Connection connection) throws SQLException {
    try (Statement probe = connection.createStatement()) {
      probe.execute("UPDATE shards SET epoch = epoch WHERE shard = 0");
    }
  }

  private void bind(PreparedStatement call) throws SQLException {
    int count = runs.values().stream().mapToInt(run -> run.writes.size()).sum();
    int[] shards = new int[count];
    int[] operations = new int[count];
    byte[][] keys = new byte[count][];
    byte[][] values = new byte[count][];
    int i = 0;
    for (Run run : runs.values()) {
      for (var write : run.writes.entrySet()) {
        shards[i] = run.shard;
        operations[i] = write.getValue().operation().ordinal();
        keys[i] = write.getKey();
        values[i++] = write.getValue().value().toByteArray();
      }
    }
    call.setObject(1, runs.values().stream().mapToInt(run -> run.shard).toArray());
    call.setObject(2, ofEachRun(run -> run.epoch));
    call.setObject(3, runs.values().stream().mapToInt(run -> run.token).toArray());
    call.setObject(4, ofEachRun(run -> run.first));
    call.setObject(5, ofEachRun(run -> run.last));
    call.setObject(6, shards);
    call.setObject(7, operations);
    call.setArray(8, call.getConnection().createArrayOf("bytea", keys));
    call.setArray(9, call.getConnection().createArrayOf("bytea", values));
  }

  private long[] ofEachRun(ToLongFunction<Run> field) {
    return runs.values().stream().mapToLong(field).toArray();
  }
}
