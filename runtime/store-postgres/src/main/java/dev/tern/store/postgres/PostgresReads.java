package dev.tern.store.postgres;

import dev.tern.core.store.Commit;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store.Entry;
import dev.tern.core.store.Store.Mark;
import dev.tern.core.store.Store.Page;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What only reads. One statement sees one moment, so it reads a shard's epoch with its entries. */
final class PostgresReads {
  private static final int MOST_A_PAGE = 1024;

  /** A round of reads brings all its small values, and large ones until it has this much. */
  private static final int ROUND_BYTES = 2 << 20;

  private static final int SMALL_BYTES = 16 << 10;
  private static final String OTHER_VIEW = "the database is not at the mark's epoch and sequence";

  private static final String CHECK =
      "SELECT shard, epoch, token FROM shards WHERE shard = ANY (?) AND "
          + PostgresDatabase.STILL_FIT;

  private static final String READ =
      """
      SELECT epoch, sequence, CASE WHEN fits THEN value END, fits, token FROM (
        SELECT r.place, s.epoch, s.sequence, s.token, e.value,
          coalesce(length(e.value) <= %d OR sum(length(e.value)) OVER (
            ORDER BY r.place ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) < %d, true) AS fits
        FROM unnest(?, ?) WITH ORDINALITY r (shard, key, place) JOIN shards s USING (shard)
          LEFT JOIN LATERAL (
            SELECT value FROM entries WHERE shard = r.shard AND key = r.key LIMIT 1) e ON true
        WHERE %s
      ) found ORDER BY place"""
          .formatted(SMALL_BYTES, ROUND_BYTES, PostgresDatabase.STILL_FIT);

  private static final String SCAN =
      """
      SELECT s.epoch, s.sequence, page.key, page.value, s.token FROM shards s LEFT JOIN LATERAL (
        SELECT key, value, sum(length(key) + length(value)) OVER (
          ORDER BY key ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS before
        FROM entries e WHERE e.shard = s.shard AND key >= ? AND key < ? ORDER BY key LIMIT ?
      ) page ON page.before IS NULL OR page.before < ?
      WHERE s.shard = ? AND %s ORDER BY page.key"""
          .formatted(PostgresDatabase.STILL_FIT);

  record Read(Mark mark, byte[] key) {}

  record Scan(Mark mark, byte[] from, byte[] to, int maxBytes) {}

  private record Owner(long epoch, int token) {}

  private PostgresReads() {}

  static void check(Connection connection, List<PostgresRequest<Commit, int[]>> round)
      throws SQLException {
    List<List<BatchHeader>> heads =
        round.stream().map(it -> BatchHeader.allOf(it.question)).toList();
    Map<Integer, Owner> owners = new HashMap<>();
    try (PreparedStatement query = connection.prepareStatement(CHECK)) {
      query.setObject(
          1,
          heads.stream().flatMap(List::stream).mapToInt(BatchHeader::shard).distinct().toArray());
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          owners.put(rows.getInt(1), new Owner(rows.getLong(2), rows.getInt(3)));
        }
      }
    }
    for (int i = 0; i < round.size(); i++) {
      if (heads.get(i).stream().anyMatch(it -> owners.get(it.shard()).epoch() < it.epoch())) {
        round.get(i).fail("the database has lost an epoch that it granted");
      } else {
        round
            .get(i)
            .succeed(
                heads.get(i).stream()
                    .filter(it -> !owners.get(it.shard()).equals(new Owner(it.epoch(), it.token())))
                    .mapToInt(BatchHeader::shard)
                    .toArray());
      }
    }
  }

  static void read(Connection connection, List<PostgresRequest<Read, Optional<byte[]>>> round)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(READ)) {
      byte[][] keys = round.stream().map(it -> it.question.key()).toArray(byte[][]::new);
      query.setObject(1, round.stream().mapToInt(it -> it.question.mark().shard()).toArray());
      query.setArray(2, connection.createArrayOf("bytea", keys));
      try (ResultSet rows = query.executeQuery()) {
        for (PostgresRequest<Read, Optional<byte[]>> request : round) {
          if (!rows.next() || !isAt(rows, request.question.mark())) {
            request.fail(OTHER_VIEW);
          } else if (rows.getBoolean(4)) {
            request.succeed(Optional.ofNullable(rows.getBytes(3)));
          } else {
            request.putOff();
          }
        }
      }
    }
  }

  static void scan(Connection connection, List<PostgresRequest<Scan, Page>> round)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(SCAN)) {
      for (PostgresRequest<Scan, Page> request : round) {
        Scan scan = request.question;
        try (ResultSet rows =
            scan(query, scan.mark().shard(), scan.from(), scan.to(), scan.maxBytes())) {
          if (rows.next() && isAt(rows, scan.mark())) {
            request.succeed(page(rows, scan.maxBytes()));
          } else {
            request.fail(OTHER_VIEW);
          }
        }
      }
    }
  }

  /** Reads what the connection's transaction sees. */
  static Cuts.Rows scanView(Connection connection, int shard, byte[] from) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(SCAN);
        ResultSet rows = scan(query, shard, from, Cuts.beyondEveryKey(), Cuts.PAGE_BYTES)) {
      rows.next();
      return new Cuts.Rows(rows.getLong(1), page(rows, Cuts.PAGE_BYTES));
    }
  }

  private static ResultSet scan(
      PreparedStatement query, int shard, byte[] from, byte[] to, int maxBytes)
      throws SQLException {
    query.setBytes(1, from);
    query.setBytes(2, to);
    query.setInt(3, MOST_A_PAGE);
    query.setInt(4, maxBytes);
    query.setInt(5, shard);
    return query.executeQuery();
  }

  private static Page page(ResultSet rows, int maxBytes) throws SQLException {
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    do {
      if (rows.getBytes(3) instanceof byte[] key) {
        entries.add(new Entry(key, rows.getBytes(4)));
        bytes += key.length + entries.getLast().value().length;
      }
    } while (rows.next());
    return new Page(
        entries, !entries.isEmpty() && (bytes >= maxBytes || entries.size() == MOST_A_PAGE));
  }

  private static boolean isAt(ResultSet row, Mark mark) throws SQLException {
    return row.getLong(1) == mark.epoch()
        && row.getInt(5) == mark.token()
        && row.getLong(2) >= mark.sequence();
  }
}
