package dev.tern.testkit.treasury;

import dev.tern.api.Rejected;

/** An outside service that a task asks in its blocking work. */
public interface Bank {
  /** A rejection that says more than its reason. */
  final class Declined extends Rejected {
    private static final long serialVersionUID = 1;

    private final int code;

    public Declined(int code) {
      super("declined");
      this.code = code;
    }

    @Override
    public String getMessage() {
      return "declined with code " + code;
    }
  }

  String ask() throws Exception;
}
