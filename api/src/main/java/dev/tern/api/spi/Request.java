package dev.tern.api.spi;

import dev.tern.api.View;
import org.jspecify.annotations.Nullable;

/**
 * One call as its caller states it.
 *
 * @param view read only by queries of a multi-instance actor
 * @param idempotencyKey names the call, so that a repeat by any caller is applied once
 * @param ifVersion the version at which alone an update applies, or {@link #ANY_VERSION}
 * @param moveHere asks that a single-instance actor first move to the caller's region
 * @param trace the span that the call belongs under, if it is traced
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
    String caller) {
  public static final long ANY_VERSION = -1;

  /** A call that is not traced. */
  public Request(
      ActorMethod method,
      String key,
      byte[] arguments,
      View view,
      @Nullable String idempotencyKey,
      long ifVersion,
      boolean moveHere) {
    this(method, key, arguments, view, idempotencyKey, ifVersion, moveHere, null, "");
  }

  /** A call with no options. */
  public static Request of(ActorMethod method, String key, byte[] arguments) {
    return new Request(method, key, arguments, View.TENTATIVE, null, ANY_VERSION, false);
  }

  public Request withView(View newView) {
    return new Request(
        method, key, arguments, newView, idempotencyKey, ifVersion, moveHere, trace, caller);
  }

  public Request withIdempotencyKey(String name) {
    return new Request(method, key, arguments, view, name, ifVersion, moveHere, trace, caller);
  }

  public Request withIfVersion(long version) {
    return new Request(
        method, key, arguments, view, idempotencyKey, version, moveHere, trace, caller);
  }

  public Request withMoveHere() {
    return new Request(
        method, key, arguments, view, idempotencyKey, ifVersion, true, trace, caller);
  }

  /** For a node that passes a call on: whom to hold it against. It is ignored from a client. */
  public Request withCaller(String name) {
    return name.equals(caller)
        ? this
        : new Request(
            method, key, arguments, view, idempotencyKey, ifVersion, moveHere, trace, name);
  }

  public Request withTrace(@Nullable Trace parent) {
    return parent == null
        ? this
        : new Request(
            method, key, arguments, view, idempotencyKey, ifVersion, moveHere, parent, caller);
  }
}
