package dev.tern.core.watch;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.call.AnswerCodec;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/** What one evaluation of a query gave, and a digest of all in it that a watcher should hear of. */
record QueryResult(Answer answer, long version, long digest) {
  /** Null if the answer is a failure. */
  static @Nullable QueryResult of(Answer answer) {
    return switch (answer) {
      case Answer.Confirmed it ->
          new QueryResult(it, it.version(), digest(it.result(), false, it.staleMs() > 0));
      case Answer.Tentative it ->
          new QueryResult(it, it.version(), digest(it.result(), true, it.staleMs() > 0));
      default -> null;
    };
  }

  boolean isStale() {
    return AnswerCodec.basisOf(answer) instanceof Answer.Basis it && it.staleMs() > 0;
  }

  /** Players choose much of a result, and with a weaker hash could hide a change from others. */
  private static long digest(byte @Nullable [] result, boolean tentative, boolean stale) {
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      sha.update((byte) ((tentative ? 1 : 0) | (stale ? 2 : 0)));
      return new Input(result == null ? sha.digest() : sha.digest(result)).readLong() | 1;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
