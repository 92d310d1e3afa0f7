package dev.tern.server.http;

import dev.tern.api.spi.Answer;
import io.netty.handler.codec.TooLongFrameException;

/** A request that is wrong. The message says how to mend it. */
final class BadRequest extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int UNAVAILABLE = 503;
  private static final int IN_DOUBT = 504;

  private final int code;

  private BadRequest(int code, String reason) {
    super(reason, null, false, false);
    this.code = code;
  }

  static BadRequest of(Answer.Invalid answer) {
    int code =
        switch (answer.flaw()) {
          case MALFORMED -> 400;
          case UNAUTHENTICATED -> 401;
          case FORBIDDEN -> 403;
          case NOT_FOUND -> 404;
          case TOO_LARGE -> 413;
        };
    return new BadRequest(code, answer.reason());
  }

  static BadRequest malformed(String reason) {
    return new BadRequest(400, reason);
  }

  static BadRequest forbidden(String reason) {
    return new BadRequest(403, reason);
  }

  static BadRequest notFound(String reason) {
    return new BadRequest(404, reason);
  }

  static BadRequest tooLarge(String reason) {
    return new BadRequest(413, reason);
  }

  /** For one that may be right if it is made again. */
  static BadRequest unavailable(String reason) {
    return new BadRequest(UNAVAILABLE, reason);
  }

  /** For one that may repeat a call whose outcome cannot be found. */
  static BadRequest inDoubt(String reason) {
    return new BadRequest(IN_DOUBT, reason);
  }

  Response response() {
    String reason = String.valueOf(getMessage());
    return switch (code) {
      case UNAVAILABLE -> Response.unavailable(reason);
      case IN_DOUBT -> Response.failure(code, "in_doubt", reason);
      default -> Response.failure(code, "invalid", reason);
    };
  }

  static BadRequest unreadable(Throwable cause) {
    return cause instanceof TooLongFrameException
        ? tooLarge("the path or the headers are too long; a key has at most 1024 bytes")
        : malformed("this is not HTTP/1.1: " + cause.getMessage());
  }
}
