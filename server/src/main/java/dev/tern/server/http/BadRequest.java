package dev.tern.server.http;

/** A request that is wrong. The message says how to mend it. */
final class BadRequest extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int code;

  private BadRequest(int code, String reason) {
    super(reason, null, false, false);
    this.code = code;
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

  Response response() {
    return Response.failure(code, "invalid", String.valueOf(getMessage()));
  }
}
