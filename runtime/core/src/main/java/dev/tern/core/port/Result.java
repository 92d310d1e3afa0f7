package dev.tern.core.port;

/** How a request to a store or the directory ended. */
public sealed interface Result<T> {
  record Ok<T>(T value) implements Result<T> {}

  /**
   * No answer was had. The request may have taken effect, and may still.
   *
   * @param forGood whether the request itself is at fault, so that no repeat of it can succeed
   */
  record Failed<T>(String reason, boolean forGood) implements Result<T> {
    public Failed(String reason) {
      this(reason, false);
    }
  }
}
