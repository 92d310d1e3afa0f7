package dev.tern.api.spi;

/**
 * A value holds what only a later build can have written: a field, a constant, a variant, or a
 * number too wide for this build. A method that was given it has not run, and must wait.
 */
public final class NewerArgument extends Malformed {
  private static final long serialVersionUID = 1;

  public NewerArgument() {
    super("an argument has a field that this build lacks");
  }

  public NewerArgument(String problem) {
    super(problem);
  }
}
