package dev.tern.api.spi;

import dev.tern.api.spi.codec.Field;

/** A call has succeeded, but its result lacks a field that the caller's build declares. */
public final class IncompleteResult extends Malformed {
  private static final long serialVersionUID = 1;

  IncompleteResult(ActorMethod method, Field lacking) {
    super(
        "%s has run, but another build made its result, which lacks %s.%s; use the actors' build"
            .formatted(method, lacking.owner(), lacking.name()));
  }
}
