/**
 * Says what the late calls of each missed window overlapped. An overlap is a lead and not a proof,
 * and no verdict depends on it.
 */
@NullMarked
package dev.tern.bench.explain;

import org.jspecify.annotations.NullMarked;
