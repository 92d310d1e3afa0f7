/**
 * A region's store in a PostgreSQL database, for those who already operate one. JDBC blocks, so
 * each host loop has a few threads with a connection each, and its requests travel in batches.
 *
 * <p>A shard's row is locked by whatever changes its epoch or its entries. An answer is as durable
 * as the database's commit: replicating that is the operator's task.
 */
@NullMarked
package dev.tern.store.postgres;

import org.jspecify.annotations.NullMarked;
