/** A workload of trades, and the audit that each was whole, and was never seen in part. */
@NullMarked
package dev.tern.testkit.trades;

import org.jspecify.annotations.NullMarked;
