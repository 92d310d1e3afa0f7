package dev.tern.api.spi;

/** Bytes that do not follow their format. */
public sealed class Malformed extends RuntimeException
    permits IncompleteArgument, IncompleteResult, NewerArgument {
  private static final long serialVersionUID = 1;

  public Malformed(String problem) {
    super(problem);
  }
}
