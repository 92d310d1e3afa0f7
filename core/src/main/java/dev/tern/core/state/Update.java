package dev.tern.core.state;

import dev.tern.api.spi.Input;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;

/** An update with all that it may depend on, so that it can run again to the same effect. */
public record Update(
    CallId id,
    int method,
    long ifVersion,
    long wallMs,
    byte[] bytes,
    int argumentsAt,
    int argumentsLength) {
  /** The method that only deletes its actor. No generated method has this id. */
  public static final int DELETE = 1;

  public static Update of(CallMessage.Call call, long wallMs) {
    return new Update(
        call.id(),
        call.method(),
        call.ifVersion(),
        wallMs,
        call.arguments(),
        0,
        call.arguments().length);
  }

  Input arguments() {
    return new Input(bytes, argumentsAt, argumentsLength);
  }
}
