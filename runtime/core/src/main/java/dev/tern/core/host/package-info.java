/**
 * One loop's worth of shards. A host checks and admits what arrives, passes it to the right shard,
 * and takes and gives up shards as membership directs. It answers every call within two seconds.
 *
 * <p>That is a bound on time, which a timer enforces and no check could. The simulator times every
 * attempt.
 */
@NullMarked
package dev.tern.core.host;

import org.jspecify.annotations.NullMarked;
