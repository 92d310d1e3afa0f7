package dev.tern.store.postgres;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.PinnedViews;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Cuts} port, over a database. A view is a transaction on a connection of its own. The
 * server itself ends a pause or a view that is left, so a host that hangs holds neither for long.
 */
final class PostgresCuts implements Cuts, AutoCloseable {
  /**
   * Every write changes {@code shards}, so the lock waits for those under way and stops the next.
   * The snapshot is taken by the first query, and outlives the savepoint. The lock does not.
   */
  private static final String PAUSE =
      """
      SET idle_in_transaction_session_timeout = '%ds';
      BEGIN ISOLATION LEVEL REPEATABLE READ;
      SAVEPOINT pause;
      SET LOCAL lock_timeout = 1200;
      SET LOCAL idle_in_transaction_session_timeout = %d;
      LOCK TABLE shards IN SHARE MODE;
      SELECT %s"""
          .formatted(PinnedViews.LEASE_S, PAUSE_MS, PostgresDatabase.STILL_FIT);

  private static final String RESUME = "ROLLBACK TO pause";
  private static final String NO_VIEW = "the database's snapshot for the backup has ended";

  /** What is to be done in a view's transaction. */
  private interface Job {
    Object run(Connection connection) throws SQLException;
  }

  private final Loop loop;
  private final Supplier<@Nullable PostgresDatabase> database;
  private final PinnedViews<View> views = new PinnedViews<>();

  PostgresCuts(Loop loop, Supplier<@Nullable PostgresDatabase> database) {
    this.loop = loop;
    this.database = database;
  }

  @Override
  public void step(long cut, Step step, Consumer<Result<Status>> done) {
    switch (step) {
      case PAUSE -> {
        if (views.get(cut) == null) {
          View view = new View();
          if (views.isEmpty()) {
            loop.scheduleMs(1000, this::age);
          }
          views.pin(cut, view);
          view.run(view.pause, Status.class, done);
        } else {
          fail("the database has been paused for this cut already", done);
        }
      }
      case KEEP -> {
        views.renew(cut);
        inView(cut, connection -> execute(connection, RESUME), Status.class, done);
      }
      case SURVEY, PIN, RELEASE -> {
        if (step == Step.RELEASE && views.get(cut) instanceof View view) {
          views.release(cut);
          view.worker.close();
        }
        loop.execute(() -> done.accept(new Result.Ok<>(Status.OF_DATABASE)));
      }
    }
  }

  @Override
  public void scan(long cut, int shard, byte[] from, Consumer<Result<Rows>> done) {
    inView(cut, connection -> PostgresReads.scanView(connection, shard, from), Rows.class, done);
  }

  @Override
  public void close() {
    views.age(PinnedViews.LEASE_S).forEach(it -> it.worker.close());
  }

  private <T> void inView(long cut, Job job, Class<T> kind, Consumer<Result<T>> done) {
    if (views.get(cut) instanceof View view) {
      view.run(job, kind, done);
    } else {
      fail(NO_VIEW, done);
    }
  }

  private <T> void fail(String reason, Consumer<Result<T>> done) {
    loop.execute(() -> done.accept(new Result.Failed<>(reason, true)));
  }

  private void age() {
    views.age(1).forEach(it -> it.worker.close());
    if (!views.isEmpty()) {
      loop.scheduleMs(1000, this::age);
    }
  }

  private static Status execute(Connection connection, String statements) throws SQLException {
    try (Statement sql = connection.createStatement()) {
      sql.execute(statements);
      return Status.OF_DATABASE;
    }
  }

  /** One connection's transaction. Whatever fails in it ends it. */
  private final class View {
    final ConnectionWorker<Job, Object> worker =
        new ConnectionWorker<>("cut", database, this::serve);
    final Job pause = this::pause;

    /** The connection that has the snapshot. One that is dialled in its place has none. */
    private @Nullable Connection transaction;

    private Status pause(Connection connection) throws SQLException {
      Status status = execute(connection, PAUSE);
      transaction = connection;
      return status;
    }

    <T> void run(Job job, Class<T> kind, Consumer<Result<T>> done) {
      worker.add(
          new PostgresRequest<>(
              loop,
              job,
              result ->
                  done.accept(
                      switch (result) {
                        case Result.Ok<Object>(Object answer) -> new Result.Ok<>(kind.cast(answer));
                        case Result.Failed<Object>(String reason, boolean forGood) ->
                            new Result.Failed<>(reason, forGood);
                      })));
    }

    private void serve(Connection connection, List<PostgresRequest<Job, Object>> round)
        throws SQLException {

      for (PostgresRequest<Job, Object> request : round) {
        if (request.question.equals(pause) || connection.equals(transaction)) {
          round.forEach(PostgresRequest::movedUp);
          request.succeed(request.question.run(connection));
        } else {
          request.failForGood(NO_VIEW);
        }
      }
    }
  }
}
