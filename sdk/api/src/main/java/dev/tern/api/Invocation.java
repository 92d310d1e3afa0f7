package dev.tern.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A client's call, as an {@link Interceptor} sees it. A watch counts as a call of its query. */
public interface Invocation {
  Identity caller();

  /** The simple name of the actor's class. */
  String actor();

  String key();

  String method();

  boolean isQuery();

  /**
   * The arguments by parameter name, decoded when asked for. A primitive comes boxed, an enum as
   * its name, an array or a collection as a {@code List}, a record or class as a {@code Map} of its
   * fields, and an {@code Optional} as its content or null.
   */
  Map<String, @Nullable Object> arguments();
}
