package dev.tern.store.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread and a connection for one kind of request. Whatever queues up while it is busy goes in
 * its next round, in order, so a busy database gets larger statements and not more of them.
 */
final class ConnectionWorker<Q, A> implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionWorker.class);
  private static final int MOST_QUEUED = 1 << 16;
  private static final int MOST_A_ROUND = 256;
  private static final int PUT_OFF_A_ROUND = 128;
  private static final int REDIAL_MS = 100;

  /** Carries out a round. Requests that it leaves unanswered by throwing are failed. */
  interface Work<Q, A> {
    void serve(Connection connection, List<PostgresRequest<Q, A>> round) throws SQLException;
  }

  private final Supplier<@Nullable PostgresDatabase> database;
  private final Work<Q, A> work;
  private final BlockingQueue<PostgresRequest<Q, A>> queue = new LinkedBlockingQueue<>(MOST_QUEUED);

  /** Those for which a round had no room. They wait here, so that newer ones need not. */
  private final Deque<PostgresRequest<Q, A>> putOff = new ArrayDeque<>();

  private final Thread thread;
  private @Nullable Connection connection;
  private String lastTrouble = "";
  private int lastPid;

  ConnectionWorker(String name, Supplier<@Nullable PostgresDatabase> database, Work<Q, A> work) {
    this.database = database;
    this.work = work;
    this.thread = Thread.ofPlatform().name("tern-postgres-" + name).daemon().start(this::run);
  }

  void add(PostgresRequest<Q, A> request) {
    if (!queue.offer(request)) {
      request.fail("too many requests wait for PostgreSQL");
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        List<PostgresRequest<Q, A>> round = new ArrayList<>();
        while (!putOff.isEmpty() && round.size() < PUT_OFF_A_ROUND) {
          round.add(putOff.remove());
        }
        if (round.isEmpty()) {
          round.add(queue.take());
        }
        round.removeIf(PostgresRequest::answered);
        int oldest = round.size();
        queue.drainTo(round, MOST_A_ROUND);
        round.subList(oldest, round.size()).removeIf(PostgresRequest::answered);
        if (!round.isEmpty() && !serve(round)) {
          Thread.sleep(REDIAL_MS);
        } else {
          keepPutOff(round, oldest);
        }
      }
    } catch (InterruptedException _) {
      hangUp();
    }
  }

  /** They stay in the order of their coming, so the first so many of a round go back in front. */
  private void keepPutOff(List<PostgresRequest<Q, A>> round, int oldest)
      throws InterruptedException {
    for (PostgresRequest<Q, A> request : round.subList(0, oldest).reversed()) {
      if (request.takePutOff()) {
        putOff.addFirst(request);
      }
    }
    for (PostgresRequest<Q, A> request : round.subList(oldest, round.size())) {
      if (request.takePutOff() && putOff.size() < MOST_QUEUED) {
        putOff.addLast(request);
      }
    }
    if (!putOff.isEmpty()) {
      putOff.forEach(PostgresRequest::movedUp);
      putOff.element().awaitLoop();
    }
  }

  private boolean serve(List<PostgresRequest<Q, A>> round) {
    try {
      if (connection == null) {
        if (!(database.get() instanceof PostgresDatabase known)) {
          throw new SQLException("this node does not know its region's store yet");
        }
        connection = known.connectToServe(lastPid);
        lastPid = connection.unwrap(PGConnection.class).getBackendPID();
      }
      work.serve(connection, round);
      lastTrouble = "";
      return true;
    } catch (SQLException | RuntimeException e) {
      String trouble = "PostgreSQL failed: " + e.getMessage();
      if (!trouble.equals(lastTrouble)) {
        LOG.warn(trouble);
      }
      lastTrouble = trouble;
      round.forEach(request -> request.fail(trouble));
      hangUp();
      return false;
    }
  }

  private void hangUp() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException e) {
      LOG.debug("A broken connection would not close", e);
    }
    connection = null;
  }
}
