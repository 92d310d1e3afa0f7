package dev.tern.api.spi;

/** Bytes that do not follow their format. */
public final class Malformed extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Malformed(String problem) {
    super(problem);
  }
}
