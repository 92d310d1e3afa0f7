package dev.tern.bench.actors;

/**
 * What every call returns: where the actor's chain stood, and a payload.
 *
 * @param won for a claim, whether it won; for an audit, whether the body is intact
 */
@SuppressWarnings("ArrayRecordComponent") // A payload is only carried, never compared.
public record Stamp(long version, long chain, boolean won, byte[] payload) {}
