package dev.tern.api.spi;

/**
 * An update or a task was given a value with a field that only a later build has, and so has not
 * run.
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
