package dev.tern.bench.actors;

import org.jspecify.annotations.Nullable;

/**
 * The answer that an actor got to one step, passed back so that it can be checked too.
 *
 * @param stamp null for a tentative answer, whose view only the actor's own region could place
 * @param receipt of a tentative update
 */
public record StepAnswer(@Nullable Stamp stamp, @Nullable String receipt) {}
