package dev.tern.store.postgres;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.Store;
import dev.tern.store.postgres.PostgresReads.Read;
import dev.tern.store.postgres.PostgresReads.Scan;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One loop's way to a region's store in PostgreSQL. */
public final class PostgresStore implements Store, AutoCloseable {
  /** One for each kind of request, opened when the first of that kind is made. */
  public static final int MOST_CONNECTIONS = 5;

  private static final String FENCE =
      "SELECT * FROM fence(?, ?, ?) WHERE " + PostgresDatabase.STILL_FIT;

  private static final String SKIP_EPOCHS =
      "UPDATE shards SET epoch = ? WHERE shard = ? AND epoch < ? AND assignment = 0 AND "
          + PostgresDatabase.STILL_FIT;

  /**
   * @param above an epoch to skip to first, or 0
   */
  private record Takeover(int shard, long assignment, long above, int token) {}

  private final Loop loop;
  private final ConnectionWorker<Takeover, Fence> fences;
  private final ConnectionWorker<Commit, int[]> commits;
  private final ConnectionWorker<Commit, int[]> checks;
  private final ConnectionWorker<Read, Optional<byte[]>> reads;
  private final ConnectionWorker<Scan, Page> scans;
  private final PostgresCuts cuts;

  public PostgresStore(Loop loop, PostgresDatabase database) {
    this(loop, () -> database);
  }

  /**
   * @param database null until the node knows its store; requests fail meanwhile
   */
  public PostgresStore(Loop loop, Supplier<@Nullable PostgresDatabase> database) {
    this.loop = loop;
    fences = new ConnectionWorker<>("fence", database, PostgresStore::fenceAll);
    commits = new ConnectionWorker<>("commit", database, MergedCommits::serve);
    checks = new ConnectionWorker<>("check", database, PostgresReads::check);
    reads = new ConnectionWorker<>("read", database, PostgresReads::read);
    scans = new ConnectionWorker<>("scan", database, PostgresReads::scan);
    cuts = new PostgresCuts(loop, database);
  }

  @Override
  public int groups() {
    return 1;
  }

  @Override
  public boolean mayFailOverToALateCopy() {
    return true;
  }

  @Override
  public Cuts cuts() {
    return cuts;
  }

  @Override
  public void fence(int shard, long assignment, Consumer<Result<Fence>> done) {
    fence(shard, assignment, 0, done);
  }

  @Override
  public void fenceAbove(int shard, long epoch, Consumer<Result<Fence>> done) {
    fence(shard, 0, epoch, done);
  }

  private void fence(int shard, long assignment, long above, Consumer<Result<Fence>> done) {
    Takeover takeover = new Takeover(shard, assignment, above, EpochToken.draw(loop.random()));
    fences.add(new PostgresRequest<>(loop, takeover, done));
  }

  @Override
  public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
    commits.add(new PostgresRequest<>(loop, commit, commit.bytes().length, done));
  }

  @Override
  public void check(int group, Commit commit, Consumer<Result<int[]>> done) {
    checks.add(new PostgresRequest<>(loop, commit, done));
  }

  @Override
  public void read(Mark mark, byte[] key, Consumer<Result<Optional<byte[]>>> done) {
    reads.add(new PostgresRequest<>(loop, new Read(mark, key), done));
  }

  @Override
  public void scan(Mark mark, byte[] from, byte[] to, int maxBytes, Consumer<Result<Page>> done) {
    scans.add(new PostgresRequest<>(loop, new Scan(mark, from, to, maxBytes), done));
  }

  @Override
  public void close() {
    List.of(fences, commits, checks, reads, scans).forEach(ConnectionWorker::close);
    cuts.close();
  }

  /** A warning is all that tells of a commit whose wait for the standbys was cancelled. */
  static void requireNoWarning(Statement statement, ResultSet rows) throws SQLException {
    for (SQLWarning warning :
        new SQLWarning[] {
          statement.getWarnings(), rows.getWarnings(), statement.getConnection().getWarnings()
        }) {
      if (warning != null) {
        throw warning;
      }
    }
  }

  /** One statement can raise each shard's epoch only once, so a shard's second fence waits. */
  private static void fenceAll(Connection connection, List<PostgresRequest<Takeover, Fence>> round)
      throws SQLException {
    Map<Integer, PostgresRequest<Takeover, Fence>> firsts = new HashMap<>();
    for (PostgresRequest<Takeover, Fence> request : round) {
      if (firsts.putIfAbsent(request.question.shard(), request) != null) {
        request.putOff();
      }
    }
    Map<Integer, Long> epochs =
        grant(connection, firsts.values().stream().map(it -> it.question).toList());
    firsts.forEach(
        (shard, request) ->
            request.succeed(
                epochs.get(shard) instanceof Long epoch
                    ? new Fence(epoch, NO_COLD_START, request.question.token())
                    : new Fence(DECLINED, NO_COLD_START)));
  }

  private static Map<Integer, Long> grant(Connection connection, List<Takeover> fences)
      throws SQLException {
    for (Takeover fence : fences) {
      if (fence.above() > 0) {
        skipEpochs(connection, fence);
      }
    }
    Map<Integer, Long> epochs = new HashMap<>();
    try (PreparedStatement call = connection.prepareStatement(FENCE)) {
      call.setObject(1, fences.stream().mapToInt(Takeover::shard).toArray());
      call.setObject(2, fences.stream().mapToLong(Takeover::assignment).toArray());
      call.setObject(3, fences.stream().mapToInt(Takeover::token).toArray());
      try (ResultSet rows = call.executeQuery()) {
        requireNoWarning(call, rows);
        while (rows.next()) {
          epochs.put(rows.getInt(1), rows.getLong(2));
        }
      }
    }
    return epochs;
  }

  /** The fence that follows waits for the standbys, and so for this. */
  private static void skipEpochs(Connection connection, Takeover fence) throws SQLException {
    try (PreparedStatement update = connection.prepareStatement(SKIP_EPOCHS)) {
      update.setLong(1, fence.above());
      update.setInt(2, fence.shard());
      update.setLong(3, fence.above());
      update.executeUpdate();
    }
  }
}
