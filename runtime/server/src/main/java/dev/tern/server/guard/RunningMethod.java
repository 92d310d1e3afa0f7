package dev.tern.server.guard;

import dev.tern.core.ActorId;

/** What a run is of, as the quarantine knows it. */
public record RunningMethod(ActorId actor, int method) {}
