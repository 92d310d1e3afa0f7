package dev.tern.testkit.simulation;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallMessage;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.port.Message;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Picks the turn in which a node has just told a client or another region something. If that
 * message left before the commit that it rests on, the node's death in that turn makes it a lie. A
 * crash at a random time almost never falls in those few milliseconds.
 *
 * <p>The less often a kind of message has been sent, the likelier it is to be picked, so that rare
 * kinds get as many crashes as common ones.
 */
final class CrashTrigger {
  private final World world;
  private final Map<String, Integer> sentOfKind = new HashMap<>();
  private final Queue<Consumer<SimProcess>> armed = new ArrayDeque<>();

  CrashTrigger(World world) {
    this.world = world;
  }

  /** Has the sender of some later message passed to {@code strike}, once its turn is over. */
  void arm(Consumer<SimProcess> strike) {
    armed.add(strike);
  }

  void sent(SimProcess sender, Message message) {
    String kind = sender.role() == SimProcess.Role.NODE ? kindOf(message) : null;
    if (kind == null) {
      return;
    }
    int sent = sentOfKind.merge(kind, 1, Integer::sum);
    if (!armed.isEmpty() && world.chance(0.5 / sent)) {
      Consumer<SimProcess> strike = armed.remove();
      world.trace(() -> "FAULT " + sender + " dies, having sent " + kind);
      world.after(0, () -> strike.accept(sender));
    }
  }

  private static @Nullable String kindOf(Message message) {
    return switch (message) {
      case ShardEnvelope it -> it.body().getClass().getSimpleName();
      case CallMessage.Reply it -> "Reply " + kindOf(it.answer());
      case CallMessage.Verdict it -> "Verdict " + kindOf(it.answer());
      case CallMessage it -> it.getClass().getSimpleName();
      default -> null;
    };
  }

  private static String kindOf(Answer answer) {
    return answer instanceof Answer.Rejected it && it.lost()
        ? "lost"
        : answer.getClass().getSimpleName();
  }
}
