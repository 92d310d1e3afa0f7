package dev.tern.core.state;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;

/**
 * An update with all that it may depend on, so that it can run again to the same effect.
 *
 * @param player whom a sequencer holds its letters against, or empty
 * @param bornMs the date of its call, or 0
 */
public record RecordedUpdate(
    CallId id,
    int method,
    long ifVersion,
    long wallMs,
    byte[] bytes,
    int argumentsAt,
    int argumentsLength,
    String player,
    long bornMs)
    implements UpdateOrigin {
  /** The method that only deletes its actor. No generated method has this id. */
  public static final int DELETE = 1;

  /** The method that does nothing, so that its actor is saved as it loads. */
  public static final int REWRITE = 21;

  private static final long WITHDRAWAL = Long.MAX_VALUE;

  public RecordedUpdate(
      CallId id,
      int method,
      long ifVersion,
      long wallMs,
      byte[] bytes,
      int argumentsAt,
      int argumentsLength) {
    this(id, method, ifVersion, wallMs, bytes, argumentsAt, argumentsLength, "", 0);
  }

  public RecordedUpdate by(String caller) {
    return new RecordedUpdate(
        id, method, ifVersion, wallMs, bytes, argumentsAt, argumentsLength, caller, bornMs);
  }

  public RecordedUpdate withId(CallId other) {
    return new RecordedUpdate(
        other, method, ifVersion, wallMs, bytes, argumentsAt, argumentsLength, player, bornMs);
  }

  public static RecordedUpdate of(CallMessage.Call call, long wallMs) {
    return new RecordedUpdate(
        call.id(),
        call.method(),
        // Neither version ever comes, and only a withdrawal may name the last.
        Math.min(call.ifVersion(), WITHDRAWAL - 1),
        wallMs,
        call.arguments(),
        0,
        call.arguments().length,
        "",
        call.bornMs());
  }

  static RecordedUpdate ofQuery(int method, byte[] arguments, long wallMs) {
    return new RecordedUpdate(
        CallId.NONE, method, Request.ANY_VERSION, wallMs, arguments, 0, arguments.length);
  }

  /**
   * Takes the place of a named update that is to be rejected as lost, unless the sequencer has had
   * it from another region. It is conditional on a version that never comes, so it changes nothing.
   */
  public static RecordedUpdate withdrawal(CallId id, int method, long bornMs) {
    return new RecordedUpdate(id, method, WITHDRAWAL, 0, StoredState.NO_BYTES, 0, 0, "", bornMs);
  }

  public boolean isWithdrawal() {
    return ifVersion == WITHDRAWAL;
  }

  Input arguments() {
    return new Input(bytes, argumentsAt, argumentsLength);
  }
}
