package dev.tern.core.port;

/** How a request to a store or the directory ended. */
public sealed interface Result<T> {
  record Ok<T>(T value) implements Result<T> {}

  /** No answer was had. The request may have taken effect, and may still. */
  record Failed<T>(String reason) implements Result<T> {}
}
