package dev.tern.core.access;

import dev.tern.api.Instances;
import dev.tern.api.Invalid;
import dev.tern.api.Tern;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.Mark;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.Caller;
import dev.tern.core.port.Loop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's {@link Caller}, as one client may use it. Use it only on that caller's loop.
 * Listeners always run in a later turn.
 */
public final class GuardedCaller implements Tern {
  private final Caller caller;
  private final Loop loop;
  private final Policy policy;
  private final Allowances allowances;
  private final Pass pass;
  private final Scope scope;

  public GuardedCaller(Caller caller, Loop loop, Policy policy, Allowances allowances, Pass pass) {
    this.allowances = allowances;
    this.caller = caller;
    this.loop = loop;
    this.policy = policy;
    this.pass = pass;
    this.scope = new Scope(pass.identity().subject());
  }

  @Override
  public void call(Request request, Consumer<Answer> given) {
    Consumer<Answer> listener = admits(request, given) ? charging(request, given) : null;
    if (listener == null) {
      return;
    }
    if (needsScope(request)) {
      CallId id = idOf(request);
      caller.call(request, scope.inward(id), 0, outward(id, listener));
    } else {
      caller.call(request, listener);
    }
  }

  /** See {@link Caller#callOnce(Request, boolean, Consumer)}. */
  public void callOnce(Request request, boolean awaitVerdict, Consumer<Answer> given) {
    Consumer<Answer> listener = admits(request, given) ? charging(request, given) : null;
    if (listener == null) {
      return;
    }
    if (needsScope(request)) {
      CallId id = idOf(request);
      caller.callOnce(request, scope.inward(id), awaitVerdict, outward(id, listener));
    } else {
      caller.callOnce(request, awaitVerdict, listener);
    }
  }

  @Override
  public void inquire(String receipt, Consumer<Answer> listener) {
    try {
      UpdateReceipt own = scope.own(receipt);
      caller.inquire(permitted(own).token(), outward(own.id(), listener));
    } catch (Invalid e) {
      decline(listener, e.answer());
    }
  }

  /**
   * This client's receipt, as the hosts know it.
   *
   * @throws Invalid if it is not a receipt, or this client may not ask after it
   */
  public UpdateReceipt own(String receipt) {
    return permitted(scope.own(receipt));
  }

  /** See {@link Caller#follow}. */
  public void follow(String receipt, Consumer<Answer> listener) {
    try {
      UpdateReceipt own = scope.own(receipt);
      caller.follow(permitted(own).token(), outward(own.id(), listener));
    } catch (Invalid e) {
      decline(listener, e.answer());
    }
  }

  /**
   * See {@link Caller#watch(Request, Mark, Consumer)}. The watch is judged once, as a call of its
   * query would be. Stop it when the pass lapses.
   */
  public Runnable watch(Request query, Mark after, Consumer<CallMessage.Change> listener) {
    return admits(query, objection -> listener.accept(CallMessage.Change.ending(0, objection)))
        ? caller.watch(query, after, listener)
        : () -> {};
  }

  @Override
  public String mintKey() {
    return caller.mintKey();
  }

  private UpdateReceipt permitted(UpdateReceipt receipt) {
    ActorMethod method = policy.catalog().method(receipt.actor(), receipt.method());
    if (method == null) {
      throw new Invalid(
          Answer.Flaw.NOT_FOUND, "this node does not have the receipt's method; ask one that does");
    }
    Answer.Invalid objection =
        policy.objectionOfRules(pass, method, receipt.actor().key(), loop.wallMs());
    if (objection != null) {
      throw new Invalid(objection.flaw(), objection.reason());
    }
    return scope.inward(receipt);
  }

  private boolean admits(Request request, Consumer<Answer> listener) {
    Answer objection =
        policy.objection(pass, request.method(), request.key(), request.arguments(), loop.wallMs());
    if (objection != null) {
      decline(listener, objection);
    }
    return objection == null;
  }

  /** Holds a player's allowance until the first answer. Null if it is used up. */
  private @Nullable Consumer<Answer> charging(Request request, Consumer<Answer> listener) {
    if (Role.SERVICE.isHeldBy(pass.identity())) {
      return listener;
    }
    String subject = pass.identity().subject();
    int[] weight = {allowances.take(subject, request.arguments().length)};
    if (weight[0] == 0) {
      decline(listener, Allowances.USED_UP);
      return null;
    }
    return answer -> {
      allowances.giveBack(subject, weight[0]);
      weight[0] = 0;
      listener.accept(answer);
    };
  }

  /** The gateway's own numbers serve all its clients, so none of them may appear in a receipt. */
  private boolean needsScope(Request request) {
    ActorMethod method = request.method();
    return !scope.isShared()
        && method.kind() != ActorMethod.Kind.QUERY
        && (request.idempotencyKey() != null || method.type().instances() == Instances.MULTI);
  }

  private CallId idOf(Request request) {
    return CallId.namedOrRandom(request.idempotencyKey(), loop.random());
  }

  private Consumer<Answer> outward(CallId id, Consumer<Answer> listener) {
    return answer ->
        listener.accept(
            answer instanceof Answer.Tentative it && it.receipt() instanceof UpdateReceipt receipt
                ? scope.labelled(it.withReceipt(receipt.withId(id)))
                : answer);
  }

  private void decline(Consumer<Answer> listener, Answer answer) {
    loop.execute(() -> listener.accept(answer));
  }
}
