package dev.tern.api;

/**
 * Application code that sees each call from a client before any actor does. Annotate the class with
 * {@link Intercepts}.
 *
 * <p>It runs where the call enters the cluster, after the rules have let the call in, and once for
 * each attempt. Calls that actors make themselves are not intercepted. One instance serves all of a
 * node's event loops, so it must be thread-safe and must not block.
 */
@FunctionalInterface
public interface Interceptor {
  /**
   * Lets the call go on by returning. Any exception stops it.
   *
   * @throws Forbidden with a reason that the caller is told
   */
  void intercept(Invocation call);
}
