package dev.tern.api;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The first answer to an update of a multi-instance actor: what the region's copy expects.
 *
 * @param result null if the update failed on the copy's view, or a repeat found it already queued
 * @param objection why it failed on that view; the sequencer still has the last word
 * @param version the confirmed version beneath the view
 * @param epoch of the copy's shard
 * @param position of the update in its region's order, from 1
 * @param receipt null if the first answer was already the confirmation; epoch and position are 0
 * @param verdict the confirmed result, which may differ, or a failure with {@link Rejected}
 */
public record Tentative<T extends @Nullable Object>(
    @Nullable T result,
    @Nullable String objection,
    long version,
    long epoch,
    long position,
    @Nullable Receipt receipt,
    CompletableFuture<Confirmed<T>> verdict) {}
