package dev.tern.store.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.core.store.Store;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.IntStream;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.jdbcurlresolver.PgPassParser;

/**
 * Where one region's tables are.
 *
 * @param identity made with the tables, and checked by every statement
 * @param needsStandby whether a server that commits without a synchronous standby is refused
 */
public record PostgresDatabase(String url, String schema, String identity, boolean needsStandby) {
  /**
   * A condition that every statement must have, for a schema can be replaced and {@code fsync}
   * turned off under an open connection. It is judged before the statement does anything, and holds
   * off a drop until that has ended. If it is false it divides by zero, and the next {@link
   * #connect} says why.
   */
  static final String STILL_FIT =
      """
      (SELECT 1 / count(*) FROM identity
        WHERE id::text = current_setting('tern.store') AND current_setting('fsync') = 'on'
          AND (current_setting('synchronous_standby_names') <> ''
            OR NOT current_setting('tern.needs_standby')::boolean)) = 1""";

  /**
   * The least of what the server, the role and the database allow. A superuser is held only to the
   * first. The one that asks counts as free.
   */
  private static final String FREE_CONNECTIONS =
      """
      SELECT 1 + least(
        current_setting('max_connections')::int - (SELECT sum(numbackends) FROM pg_stat_database)
          - CASE WHEN rolsuper THEN 0
            ELSE current_setting('superuser_reserved_connections')::int
              + coalesce(current_setting('reserved_connections', true)::int, 0) END,
        CASE WHEN NOT rolsuper AND rolconnlimit >= 0 THEN
          rolconnlimit - (SELECT count(*) FROM pg_stat_activity WHERE usename = rolname) END,
        CASE WHEN NOT rolsuper AND datconnlimit >= 0 THEN
          datconnlimit - pg_stat_get_db_numbackends(d.oid) END)
      FROM pg_roles, pg_database d
      WHERE rolname = session_user AND datname = current_database()""";

  private static final String TOKEN_COLUMNS =
      "SELECT count(*) FROM pg_attribute WHERE attrelid = 'shards'::regclass AND attname = 'token'";

  /** Seconds of silence after which a server is given up, and the URL is tried afresh. */
  private static final String SILENCE_S = "10";

  /** Less than that, so that no process waits for a lock once its client has gone. */
  private static final int LOCK_WAIT_S = 9;

  /** PostgreSQL cuts a longer one short, and two regions could then have the same. */
  private static final int LONGEST_NAME = 63;

  /**
   * Makes the region's tables when its store is founded. It takes over tables that are there only
   * if they have never been used, as when a founding is repeated.
   */
  public static PostgresDatabase provision(
      String url, String schema, long cluster, boolean needsStandby) throws SQLException {
    require(
        schema.length() <= LONGEST_NAME,
        "the schema's name, " + schema + ", is too long; shorten the cluster's or the region's");
    try (Connection connection = dial(url, schema);
        Statement sql = connection.createStatement()) {
      requireStandbyIf(needsStandby, sql);
      connection.setAutoCommit(false);
      lock(sql, schema);
      if (value(sql, "SELECT to_regclass('identity') IS NULL").equals("t")) {
        if (value(sql, "SELECT current_schema() IS NULL").equals("t")) {
          sql.execute("CREATE SCHEMA " + quoted(schema));
        }
        sql.execute(script("schema.sql"));
        sql.execute("INSERT INTO shards SELECT generate_series(0, " + Store.SYSTEM_SHARD + ")");
      }
      requireUnused(sql, schema);
      addTokensIfLacking(sql);
      // The lock waits for a first fence that is under way. It would stall a store that is in use.
      sql.execute("LOCK TABLE identity");
      requireUnused(sql, schema);
      sql.execute(
          "UPDATE identity SET id = gen_random_uuid(), cluster = %s WHERE cluster IS DISTINCT FROM %s"
              .formatted(cluster, cluster));
      String identity = value(sql, "SELECT id FROM identity");
      connection.commit();
      return new PostgresDatabase(url, schema, identity, needsStandby);
    }
  }

  /** Until its transaction ends, no other node makes or changes the schema's tables. */
  private static void lock(Statement sql, String schema) throws SQLException {
    sql.execute("SELECT pg_advisory_xact_lock(" + schema.hashCode() + ")");
  }

  private static boolean lacksTokens(Statement sql) throws SQLException {
    return value(sql, TOKEN_COLUMNS).equals("0");
  }

  private static void addTokensIfLacking(Statement sql) throws SQLException {
    if (lacksTokens(sql)) {
      sql.execute(script("owners.sql"));
    }
  }

  /**
   * As {@link #connect}, for a host. It brings the tables of an earlier release up to date, in one
   * transaction. Each connection looks, since a failover may bring back tables from before that.
   */
  Connection connectToServe(int replacedPid) throws SQLException {
    Connection connection = connect(replacedPid);
    try (Statement sql = connection.createStatement()) {
      if (lacksTokens(sql)) {
        connection.setAutoCommit(false);
        lock(sql, schema);
        addTokensIfLacking(sql);
        connection.setAutoCommit(true);
      }
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private static void requireStandbyIf(boolean needed, Statement sql) throws SQLException {
    require(
        !needed || !value(sql, "SHOW synchronous_standby_names").isEmpty(),
        "the server has no synchronous standby, so one lost disk would lose confirmed updates; name one in synchronous_standby_names, or accept that with store.postgres_needs_standby = false");
  }

  private static void requireUnused(Statement sql, String schema) throws SQLException {
    require(
        value(sql, "SELECT count(*) FROM shards WHERE epoch > 0").equals("0"),
        "the schema "
            + schema
            + " holds the data of another cluster, or of an earlier region of this name; name another database, or rename or drop the schema");
  }

  /** The name of a region's schema. */
  public static String schemaOf(String cluster, String region) {
    return cluster + "_" + region;
  }

  /** Deletes a region's tables, if it has any. */
  public static void drop(String url, String schema) throws SQLException {
    try (Connection connection = dial(url, schema);
        Statement sql = connection.createStatement()) {
      sql.execute("DROP SCHEMA IF EXISTS " + quoted(schema) + " CASCADE");
    }
  }

  /** How many more connections the server would take from the URL's user. */
  public static int freeConnections(String url) throws SQLException {
    try (Connection connection = dial(url, "pg_catalog");
        Statement sql = connection.createStatement()) {
      return Integer.parseInt(value(sql, FREE_CONNECTIONS));
    }
  }

  /**
   * Whether the database holds exactly this store, and not another or none.
   *
   * @throws SQLException if it cannot say
   */
  public boolean holdsStore() throws SQLException {
    try (Connection connection = dial(url, schema);
        Statement sql = connection.createStatement()) {
      return holdsStore(sql);
    }
  }

  private boolean holdsStore(Statement sql) throws SQLException {
    return value(sql, "SELECT to_regclass('identity') IS NULL").equals("f")
        && value(sql, "SELECT id FROM identity").equals(identity);
  }

  /**
   * A connection to exactly this store, whose commits are durable.
   *
   * @param replacedPid the server's process for the connection that this one replaces, or 0. One
   *     that waits for a standby never notices that its client has gone. So it gets no successor,
   *     or those would use up the server's connections.
   */
  Connection connect(int replacedPid) throws SQLException {
    Connection connection = dial(url, schema);
    try (Statement sql = connection.createStatement()) {
      require(
          holdsStore(sql),
          "the database holds another store than this node has been using, or none; check the URL");
      require(
          value(sql, "SELECT pg_is_in_recovery()").equals("f"),
          "the server is a standby, which may be behind; name the primary");
      require(value(sql, "SHOW fsync").equals("on"), "the server has fsync off; turn it on");
      requireStandbyIf(needsStandby, sql);
      require(
          value(
                  sql,
                  "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = "
                      + replacedPid)
              .equals("0"),
          "an earlier commit still waits for a synchronous standby; bring one back");
      sql.execute("SET lock_timeout = '" + LOCK_WAIT_S + "s'");
      // Set even if it is right, or the session would follow the server when that is lowered.
      boolean applies = value(sql, "SHOW synchronous_commit").equals("remote_apply");
      sql.execute("SET synchronous_commit = " + (applies ? "remote_apply" : "on"));
      sql.execute("SET tern.store = '" + identity + "'");
      sql.execute("SET tern.needs_standby = " + needsStandby);
      // A commit that is cancelled while it waits for standbys reports success, with a warning.
      sql.execute("SET statement_timeout = 0; SET client_min_messages = warning");
      sql.execute("SET default_transaction_isolation = 'read committed'; SET jit = off");
      // A warning of the login would be taken for one of the first commit.
      connection.clearWarnings();
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private static Connection dial(String url, String schema) throws SQLException {
    Properties options = new Properties();
    options.setProperty("ApplicationName", "tern");

    options.setProperty("connectTimeout", "2");
    options.setProperty("socketTimeout", SILENCE_S);
    options.setProperty("targetServerType", "primary");
    passwordOfAHost(url).ifPresent(it -> options.setProperty("password", it));
    Connection connection = new Driver().connect(url, options);
    require(connection != null, "the URL must start with jdbc:postgresql:");
    // Not as an option of the driver's, which the URL would override for all regions alike.
    try (Statement sql = connection.createStatement()) {
      sql.execute("SET search_path = " + quoted(schema));
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** The driver looks in .pgpass for all of a URL's hosts as one name, where psql tries each. */
  private static Optional<String> passwordOfAHost(String url) {
    Properties parts = Driver.parseURL(url, null);
    if (parts == null || PGProperty.PASSWORD.getOrDefault(parts) != null) {
      return Optional.empty();
    }
    String[] hosts = parts.getProperty(PGProperty.PG_HOST.getName()).split(",", -1);
    String[] ports = parts.getProperty(PGProperty.PG_PORT.getName()).split(",", -1);
    String database = PGProperty.PG_DBNAME.getOrDefault(parts);
    String user = PGProperty.USER.getOrDefault(parts);
    return IntStream.range(0, Math.min(hosts.length, ports.length))
        .mapToObj(it -> PgPassParser.getPassword(hosts[it], ports[it], database, user))
        .filter(Objects::nonNull)
        .findFirst();
  }

  private static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  private static void require(boolean holds, String otherwise) throws SQLException {
    if (!holds) {
      throw new SQLException(otherwise);
    }
  }

  private static String value(Statement sql, String query) throws SQLException {
    try (ResultSet rows = sql.executeQuery(query)) {
      return rows.next() ? rows.getString(1) : "";
    }
  }

  private static String script(String name) {
    try (InputStream in =
        Objects.requireNonNull(PostgresDatabase.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
