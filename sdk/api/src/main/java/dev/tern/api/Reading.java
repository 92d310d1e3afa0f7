package dev.tern.api;

import org.jspecify.annotations.Nullable;

/**
 * What a watch, or a query of a multi-instance actor, saw, and how far it can be trusted.
 *
 * @param version the confirmed version that the view rests on
 * @param tentative whether the view may also hold the region's unconfirmed updates
 * @param staleMs for a copy out of touch with its sequencer, or a view that a backlog holds back,
 *     since how long; otherwise 0
 * @param epoch of the copy's shard, for a tentative view; otherwise 0
 * @param position of the view's last tentative update in its region's order; otherwise 0
 */
public record Reading<T extends @Nullable Object>(
    T result, long version, boolean tentative, long staleMs, long epoch, long position) {}
