package dev.tern.api.spi;

import dev.tern.api.spi.codec.Field;

/** An update or a task was given a value without a field that it needs, and so has not run. */
public final class IncompleteArgument extends Malformed {
  private static final long serialVersionUID = 1;

  public IncompleteArgument(Field lacking) {
    super(
        "they lack %s.%s, which their sender's build did not have; send the call again with it"
            .formatted(lacking.owner(), lacking.name()));
  }
}
