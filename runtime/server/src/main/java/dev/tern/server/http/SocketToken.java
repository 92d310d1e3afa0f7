package dev.tern.server.http;

import dev.tern.api.Invalid;
import dev.tern.api.spi.Answer;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.port.Loop;
import dev.tern.server.security.NodeAuthentication;
import dev.tern.transport.HandshakeQueue;
import io.netty.channel.Channel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the tokens that one WebSocket presents. A signature can take as long as twenty calls, so
 * it is checked beside the loop. Use it only on the socket's loop.
 */
final class SocketToken {
  private record Check(
      @Nullable String token, Consumer<VerifiedToken> good, Consumer<Answer.Invalid> bad) {}

  private final Channel channel;
  private final Loop loop;
  private final NodeAuthentication access;
  private @Nullable Check pending;

  SocketToken(Channel channel, Loop loop, NodeAuthentication access) {
    this.channel = channel;
    this.loop = loop;
    this.access = access;
  }

  boolean checking() {
    return pending != null;
  }

  /** Tells one of the two, now or later. No other check may be under way. */
  void check(@Nullable String token, Consumer<VerifiedToken> good, Consumer<Answer.Invalid> bad) {
    Check check = new Check(token, good, bad);
    pending = check;
    if (token == null || access.recall(token) != null) {
      finishNow();
    } else {
      HandshakeQueue.PLAYERS.finish(channel, () -> loop.execute(verdictOn(check)));
    }
  }

  /** Does any check that is under way here and now, for a client that does not wait for it. */
  void finishNow() {
    if (pending != null) {
      verdictOn(pending).run();
    }
  }

  /** Any thread may reach a verdict. It is told on the loop, and only once. */
  private Runnable verdictOn(Check check) {
    try {
      VerifiedToken pass = access.admit(check.token());
      return () -> end(check, () -> check.good().accept(pass));
    } catch (Invalid e) {
      return () -> end(check, () -> check.bad().accept(e.answer()));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void end(Check check, Runnable tell) {
    if (pending == check) {
      pending = null;
      if (channel.isOpen()) {
        tell.run();
      }
    }
  }
}
