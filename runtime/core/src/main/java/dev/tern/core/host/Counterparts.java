package dev.tern.core.host;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallMessage;
import dev.tern.core.directory.Location;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Passes an operator's query of a whole shard on to the hosts of that shard in other regions. */
final class Counterparts {
  /** Early enough for the caller to be told what the other regions have said. */
  private static final long PATIENCE_MS = CallMessage.REPLY_WITHIN_MS - 150;

  private static final Answer SILENT =
      new Answer.Refused(Answer.Cause.REGION_UNREACHABLE, "it cannot be reached; try again later");

  private final Shard shard;
  private final Map<Long, Consumer<Answer>> asked = new HashMap<>();

  Counterparts(Shard shard) {
    this.shard = shard;
  }

  /** Tells exactly one answer, perhaps in this turn, unless the shard is lost. */
  void ask(int region, CallAttempt attempt, Consumer<Answer> then) {
    long ticket = shard.nextTicket();
    var forward = new ShardMessage.Forward(attempt.call().withTicket(ticket), Location.UNKNOWN);
    if (shard.reaches(region) && shard.send(region, forward)) {
      asked.put(ticket, then);
      shard.schedule(PATIENCE_MS, () -> takes(new ShardMessage.Returned(ticket, SILENT)));
    } else {
      then.accept(SILENT);
    }
  }

  /** Returns false if the answer is not to such a query. */
  boolean takes(ShardMessage.Returned returned) {
    Consumer<Answer> then = asked.isEmpty() ? null : asked.remove(returned.ticket());
    if (then != null) {
      then.accept(returned.answer());
    }
    return then != null;
  }
}
