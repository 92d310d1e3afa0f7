package dev.tern.testkit.treasury;

import dev.tern.api.Rejected;
import dev.tern.api.WorkFailed;
import java.io.IOException;
import java.util.stream.Stream;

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

  IOException CLOSED = new IOException("closed");
  Rejected FROZEN = new Rejected("frozen");

  String ask() throws Exception;

  /** All that a task could tell of a failure. */
  static String describe(Throwable failure) {
    boolean constant =
        Stream.of(failure, failure.getCause())
            .anyMatch(it -> CLOSED.equals(it) || FROZEN.equals(it));
    String type = failure instanceof WorkFailed it ? ", for " + it.type() : "";
    return failure + ", caused by " + failure.getCause() + type + (constant ? ", a constant" : "");
  }
}
