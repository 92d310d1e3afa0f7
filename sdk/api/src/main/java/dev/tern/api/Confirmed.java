package dev.tern.api;

import org.jspecify.annotations.Nullable;

/**
 * A result that is saved, or was read from saved state.
 *
 * @param version how many updates the actor had applied, this call included
 */
public record Confirmed<T extends @Nullable Object>(T result, long version) {}
