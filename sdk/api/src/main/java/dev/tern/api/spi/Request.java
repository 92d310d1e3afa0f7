package dev.tern.api.spi;

import dev.tern.api.View;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One call as its caller states it.
 *
 * @param view read only by queries of a multi-instance actor
 * @param idempotencyKey names the call, so that a repeat by any caller is applied once
 * @param ifVersion the version at which alone an update applies, or {@link #ANY_VERSION}
 * @param moveHere asks that a single-instance actor first move to the caller's region
 * @param trace the span that the call belongs under, if it is traced
 * @param bornMs the date of a call that a node passes on, or 0 for one that is being made now
 */
public record Request(
    ActorMethod method,
    String key,
    byte[] arguments,
    View view,
    @Nullable String idempotencyKey,
    long ifVersion,
    boolean moveHere,
    @Nullable Trace trace,
    String caller,
    long bornMs) {
  public static final long ANY_VERSION = -1;

  /**
   * Refuses, on the caller's own thread, a name that would not arrive as it is through every door.
   *
   * @throws IllegalArgumentException for such a key or idempotency key
   */
  public Request {
    Objects.requireNonNull(method, "a call needs a method");
    Objects.requireNonNull(key, "an actor's key cannot be null");
    Objects.requireNonNull(arguments, "a call needs arguments, if only empty ones");
    Objects.requireNonNull(view, "a view cannot be null");
    if (!Utf8.canEncode(key) || (idempotencyKey != null && !Utf8.canEncode(idempotencyKey))) {
      throw new IllegalArgumentException(
          "a key has half of a surrogate pair; cut text only between whole characters");
    }
    if (idempotencyKey != null && !fitsAHeader(idempotencyKey)) {
      throw new IllegalArgumentException(
          "an idempotency key cannot be empty, hold a control character, or have a space at an end");
    }
  }

  /** A call that is not traced. */
  public Request(
      ActorMethod method,
      String key,
      byte[] arguments,
      View view,
      @Nullable String idempotencyKey,
      long ifVersion,
      boolean moveHere) {
    this(method, key, arguments, view, idempotencyKey, ifVersion, moveHere, null, "", 0);
  }

  /** A call with no options. */
  public static Request of(ActorMethod method, String key, byte[] arguments) {
    return new Request(method, key, arguments, View.TENTATIVE, null, ANY_VERSION, false);
  }

  public Request withView(View newView) {
    return new Request(
        method,
        key,
        arguments,
        newView,
        idempotencyKey,
        ifVersion,
        moveHere,
        trace,
        caller,
        bornMs);
  }

  public Request withIdempotencyKey(String name) {
    return new Request(
        method, key, arguments, view, name, ifVersion, moveHere, trace, caller, bornMs);
  }

  public Request withIfVersion(long version) {
    return new Request(
        method, key, arguments, view, idempotencyKey, version, moveHere, trace, caller, bornMs);
  }

  public Request withMoveHere() {
    return new Request(
        method, key, arguments, view, idempotencyKey, ifVersion, true, trace, caller, bornMs);
  }

  /** For a node that passes a call on: whom to hold it against. It is ignored from a client. */
  public Request withCaller(String name) {
    return name.equals(caller)
        ? this
        : new Request(
            method, key, arguments, view, idempotencyKey, ifVersion, moveHere, trace, name, bornMs);
  }

  public Request withBornMs(long dateMs) {
    return new Request(
        method, key, arguments, view, idempotencyKey, ifVersion, moveHere, trace, caller, dateMs);
  }

  public Request withTrace(@Nullable Trace parent) {
    return parent == null
        ? this
        : new Request(
            method,
            key,
            arguments,
            view,
            idempotencyKey,
            ifVersion,
            moveHere,
            parent,
            caller,
            bornMs);
  }

  /** HTTP would trim or refuse any other, so it would be another key there. */
  private static boolean fitsAHeader(String name) {
    for (int i = 0; i < name.length(); i++) {
      if (name.charAt(i) < ' ' || name.charAt(i) == 0x7F) {
        return false;
      }
    }
    return !name.isEmpty() && !name.startsWith(" ") && !name.endsWith(" ");
  }
}
