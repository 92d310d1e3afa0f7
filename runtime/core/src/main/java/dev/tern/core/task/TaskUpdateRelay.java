package dev.tern.core.task;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.Caller;
import dev.tern.core.link.ShardMessage.Relay;
import dev.tern.core.link.ShardMessage.Relayed;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.Shard;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Repeats a task's update through the region that its actor has moved from, since only that region
 * knows the update's id. The same shard there makes the call, and sends back its answers.
 */
public final class TaskUpdateRelay {
  private static final long PATIENCE_MS = 3000;

  private static final Answer UNANSWERED =
      new Answer.InDoubt("the region that took this update has no verdict yet; try again");

  private final Shard shard;
  private final Caller caller;
  private final Catalog catalog;
  private final Map<Long, Consumer<Answer>> listeners = new HashMap<>(0);

  public TaskUpdateRelay(Shard shard, Caller caller, Catalog catalog) {
    this.shard = shard;
    this.caller = caller;
    this.catalog = catalog;
  }

  /** The listener runs in later turns. A tentative answer is followed by another. */
  void send(int region, CallMessage.Call call, Consumer<Answer> listener) {
    long ticket = shard.nextTicket();
    listeners.put(ticket, listener);
    boolean sent = shard.reaches(region) && shard.send(region, new Relay(ticket, call));
    shard.schedule(sent ? PATIENCE_MS : 0, () -> receive(new Relayed(ticket, UNANSWERED, null)));
  }

  public void receive(int from, Relay relay) {
    CallMessage.Call call = relay.call();
    if (!(catalog.type(call.actor().type()) instanceof ActorType<?> type
        && type.method(call.method()) instanceof ActorMethod method)) {
      answer(from, relay, catalog.lacking(call.actor()));
      return;
    }
    if (Catalog.objectionToResult(method, call.resultMark()) instanceof Answer objection) {
      answer(from, relay, objection);
      return;
    }
    Request request =
        Request.of(method, call.actor().key(), call.arguments())
            .withIfVersion(call.ifVersion())
            .withCaller(call.caller())
            .withBornMs(call.bornMs());
    caller.call(request, call.id(), call.floor(), answer -> answer(from, relay, answer));
  }

  public void receive(Relayed reply) {
    Consumer<Answer> listener = listeners.get(reply.ticket());
    if (listener == null) {
      return;
    }
    if (reply.answer() instanceof Answer.Tentative it) {
      listener.accept(reply.receipt() == null ? it : it.withReceipt(reply.receipt()));
    } else {
      listeners.remove(reply.ticket());
      listener.accept(reply.answer());
    }
  }

  private void answer(int region, Relay relay, Answer answer) {
    UpdateReceipt receipt =
        answer instanceof Answer.Tentative it && it.receipt() != null
            ? UpdateReceipt.parse(it.receipt().token())
            : null;
    shard.send(region, new Relayed(relay.ticket(), answer, receipt));
  }
}
