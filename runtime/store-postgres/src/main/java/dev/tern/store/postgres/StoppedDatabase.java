package dev.tern.store.postgres;

import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Reads the tables of a region that does not run, all as of one instant. It writes nothing. */
public final class StoppedDatabase implements StoppedStore {
  private static final String ENTRIES =
      "SELECT key, value FROM entries WHERE shard = ? AND " + PostgresDatabase.STILL_FIT;

  private final Connection connection;

  public StoppedDatabase(PostgresDatabase database) {
    try {
      connection = database.connect(0);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setAutoCommit(false);
    } catch (SQLException e) {
      throw unreadable(e);
    }
  }

  @Override
  public List<Store.Entry> entries(int shard) {
    try (PreparedStatement query = connection.prepareStatement(ENTRIES)) {
      query.setInt(1, shard);
      try (ResultSet rows = query.executeQuery()) {
        List<Store.Entry> entries = new ArrayList<>();
        while (rows.next()) {
          entries.add(new Store.Entry(rows.getBytes(1), rows.getBytes(2)));
        }
        return entries;
      }
    } catch (SQLException e) {
      throw unreadable(e);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw unreadable(e);
    }
  }

  private static UncheckedIOException unreadable(SQLException cause) {
    return new UncheckedIOException(new IOException("PostgreSQL: " + cause.getMessage(), cause));
  }
}
