package dev.tern.core.access;

import dev.tern.api.Instances;
import dev.tern.api.Invalid;
import dev.tern.api.Tern;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.CallerNames;
import dev.tern.core.call.Role;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.caller.Caller;
import dev.tern.core.caller.OpenWatch;
import dev.tern.core.caller.TaskKey;
import dev.tern.core.caller.UpdateStream;
import dev.tern.core.port.Loop;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's {@link Caller}, as one client may use it. Use it only on that caller's loop.
 * Listeners always run in a later turn.
 */
public final class GuardedCaller implements Tern {
  private final Caller caller;
  private final Loop loop;
  private final AccessPolicy policy;
  private final SubjectQuotas allowances;
  private final VerifiedToken pass;
  private final SubjectCallIds scope;
  private final int heldBytes;

  /**
   * @param heldBytes what the gateway holds for a request until it is answered. A body may be far
   *     larger than the arguments in it.
   */
  public GuardedCaller(
      Caller caller,
      Loop loop,
      AccessPolicy policy,
      SubjectQuotas allowances,
      VerifiedToken pass,
      int heldBytes) {
    this(
        caller,
        loop,
        policy,
        allowances,
        pass,
        new SubjectCallIds(pass.identity().subject()),
        heldBytes);
  }

  private GuardedCaller(
      Caller caller,
      Loop loop,
      AccessPolicy policy,
      SubjectQuotas allowances,
      VerifiedToken pass,
      SubjectCallIds scope,
      int heldBytes) {
    this.heldBytes = heldBytes;
    this.allowances = allowances;
    this.caller = caller;
    this.loop = loop;
    this.policy = policy;
    this.pass = pass;
    this.scope = scope;
  }

  /** The same client's, for a request of another size. */
  public GuardedCaller holding(int bytes) {
    return new GuardedCaller(caller, loop, policy, allowances, pass, scope, bytes);
  }

  /** Why this client may not go on with a watch that it began under another token, or null. */
  public @Nullable Answer objectionToWatch(Request query) {
    Answer objection =
        policy.objection(
            pass, query.method(), query.key(), query.arguments(), false, loop.wallMs());
    return objection != null ? objection : objectionToPresence(query);
  }

  private @Nullable Answer objectionToPresence(Request query) {
    return OwnPresence.objection(
        new InterceptedCall(pass.identity(), query.method(), query.key(), query.arguments()));
  }

  /** A call that has no order among others. */
  @Override
  public void call(Request request, Consumer<Answer> given) {
    if (admits(request, given)) {
      start(request, caller.newStream(), 0, false, given);
    }
  }

  /**
   * See {@link Caller#call(Request, UpdateStream, long, Consumer)}.
   *
   * @param fresh whether the client says that no earlier attempt can have been applied
   */
  public void call(
      Request request,
      UpdateStream stream,
      long leastVersion,
      boolean fresh,
      Consumer<Answer> given) {
    boolean toCopy = isForCopy(request.method());
    if (admits(request, given) && (!toCopy || admitsNumber(stream.id(), given))) {
      start(request, stream, leastVersion, fresh, given);
    }
  }

  private void start(
      Request request,
      UpdateStream stream,
      long leastVersion,
      boolean fresh,
      Consumer<Answer> given) {
    if (TaskKey.of(request) instanceof TaskKey key) {
      repeatTask(request, key, stream, given);
      return;
    }
    NumberedKey key = NumberedKey.of(request);
    Consumer<Answer> listener = charging(request, key, given);
    if (listener == null) {
      return;
    }
    if (key != null) {
      caller.call(named(request), scope.inward(key), fresh, stream, outward(key.id(), listener));
    } else if (needsScope(request)) {
      CallId id = idOf(request);
      caller.call(named(request), scope.inward(id), stream, outward(id, listener));
    } else {
      caller.call(named(request), stream, leastVersion, listener);
    }
  }

  /** Makes the call that an {@link AuthorizedConnection} made of the Java client's. */
  private void repeatTask(Request task, TaskKey key, UpdateStream stream, Consumer<Answer> given) {
    boolean toCopy = task.method().type().instances() == Instances.MULTI;
    if (admitsSpelled(toCopy, key.client(), key.number() - key.floor(), given)
        && charging(task.arguments().length, given) instanceof Consumer<Answer> listener) {
      long floor = Role.SERVICE.isHeldBy(pass.identity()) ? key.floor() : 0;
      String inward = key.as(scope.inward(key.client()), floor).textFor(task);
      caller.call(named(task).withIdempotencyKey(inward), stream, listener);
    }
  }

  /** See {@link Caller#callOnce(Request, boolean, Consumer)}. */
  public void callOnce(Request request, boolean awaitVerdict, Consumer<Answer> given) {
    if (TaskKey.of(request) != null) {
      call(request, given);
      return;
    }
    NumberedKey key = NumberedKey.of(request);
    Consumer<Answer> listener = admits(request, given) ? charging(request, key, given) : null;
    if (listener == null) {
      return;
    }
    if (key != null) {
      caller.callOnce(named(request), scope.inward(key), awaitVerdict, outward(key.id(), listener));
    } else if (needsScope(request)) {
      CallId id = idOf(request);
      caller.callOnce(named(request), scope.inward(id), awaitVerdict, outward(id, listener));
    } else {
      caller.callOnce(named(request), awaitVerdict, listener);
    }
  }

  /** See {@link Caller#query}. */
  public void query(Request query, long leastVersion, Consumer<Answer> given) {
    if (admits(query, given)
        && charging(query.arguments().length, given) instanceof Consumer<Answer> listener) {
      caller.query(named(query), leastVersion, listener);
    }
  }

  @Override
  public void inquire(String receipt, Consumer<Answer> listener) {
    askAfter(receipt, listener, caller::inquire);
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
    askAfter(receipt, listener, caller::follow);
  }

  /**
   * See {@link Caller#watch(Request, WatchCursor, Consumer)}. The watch is judged once, as a call
   * of its query would be. Stop it when the pass lapses, and when it has ended.
   */
  public OpenWatch watch(Request query, WatchCursor after, Consumer<CallMessage.Change> listener) {
    Consumer<Answer> ending = objection -> listener.accept(CallMessage.Change.ending(0, objection));
    if (!admits(query, ending)) {
      return () -> {};
    }
    if (objectionToPresence(query) instanceof Answer objection) {
      decline(ending, objection);
      return () -> {};
    }
    Runnable refund = charge(query.arguments().length, ending);
    if (refund == null) {
      return () -> {};
    }
    Runnable stop =
        caller.watch(
            named(query),
            after,
            change -> {
              allowances.bans.note(pass.identity(), query.method(), change.answer(), loop.millis());
              listener.accept(change);
            });
    return new OpenWatch() {
      @Override
      public void run() {
        refund.run();
        stop.run();
      }

      @Override
      public void wasAliveAt(long atMs) {
        if (stop instanceof OpenWatch it) {
          it.wasAliveAt(atMs);
        }
      }

      @Override
      public void restBetweenValues(long restMs) {
        if (stop instanceof OpenWatch it) {
          it.restBetweenValues(restMs);
        }
      }
    };
  }

  @Override
  public String mintKey() {
    return caller.mintKey();
  }

  private void askAfter(
      String receipt, Consumer<Answer> given, BiConsumer<String, Consumer<Answer>> ask) {
    try {
      UpdateReceipt own = scope.own(receipt);
      String inward = permitted(own).token();
      if (methodOf(own) == null) {
        decline(given, policy.catalog().lacking(own.actor()));
      } else if (!scope.isShared() && policy.renamedKeys().mayIncludeReceipts(loop.wallMs())) {
        decline(given, RenamedKeys.DOUBT_OF_RECEIPT);
      } else if ((own.id().named() || admitsNumber(own.id().client(), given))
          && charging(0, given) instanceof Consumer<Answer> listener) {
        ask.accept(inward, outward(own.id(), listener));
      }
    } catch (Invalid e) {
      decline(given, e.answer());
    }
  }

  private @Nullable ActorMethod methodOf(UpdateReceipt receipt) {
    return policy.catalog().methodOfReceipt(receipt.actor(), receipt.method());
  }

  private UpdateReceipt permitted(UpdateReceipt receipt) {
    if (methodOf(receipt) instanceof ActorMethod method
        && policy.objectionToInquiry(pass, method, receipt.actor().key(), loop.wallMs())
            instanceof Answer.Invalid objection) {
      throw new Invalid(objection.flaw(), objection.reason());
    }
    return scope.inward(receipt);
  }

  private boolean admits(Request request, Consumer<Answer> listener) {
    ActorMethod method = request.method();
    Answer objection = allowances.bans.objection(pass.identity(), method, loop.millis());
    if (objection == null) {
      objection =
          policy.objection(
              pass, method, request.key(), request.arguments(), request.moveHere(), loop.wallMs());
      allowances.bans.note(pass.identity(), method, objection, loop.millis());
    }
    if (objection != null) {
      decline(listener, objection);
    }
    return objection == null;
  }

  private boolean admitsNumber(long number, Consumer<Answer> listener) {
    boolean fits =
        Role.SERVICE.isHeldBy(pass.identity())
            || allowances.numbers.admits(pass.identity().subject(), number, loop.millis());
    if (!fits) {
      decline(listener, SubjectQuotas.TOO_MANY_NUMBERS);
    }
    return fits;
  }

  /** A player who numbers its own updates is held to the bounds of a Java client. */
  private boolean admitsSpelled(
      boolean toCopy, long client, long aboveFloor, Consumer<Answer> listener) {
    if (toCopy) {
      return admitsNumber(client, listener);
    }
    boolean fits =
        aboveFloor < SubjectQuotas.MOST_ABOVE_FLOOR || Role.SERVICE.isHeldBy(pass.identity());
    if (!fits) {
      decline(listener, SubjectQuotas.FLOOR_TOO_LOW);
    }
    return fits;
  }

  private @Nullable Consumer<Answer> charging(
      Request request, @Nullable NumberedKey key, Consumer<Answer> listener) {
    return key == null
            || admitsSpelled(
                isForCopy(request.method()), key.stream(), key.number() - key.floor(), listener)
        ? charging(request.arguments().length, listener)
        : null;
  }

  /** Holds a player's allowance until the first answer. Null if it is used up. */
  private @Nullable Consumer<Answer> charging(int argumentBytes, Consumer<Answer> listener) {
    return charge(argumentBytes, listener) instanceof Runnable refund
        ? answer -> {
          refund.run();
          listener.accept(answer);
        }
        : null;
  }

  /** Returns the refund, which counts once. If there is no room, it declines and returns null. */
  private @Nullable Runnable charge(int argumentBytes, Consumer<Answer> listener) {
    if (Role.SERVICE.isHeldBy(pass.identity())) {
      return () -> {};
    }
    String subject = pass.identity().subject();
    int[] weight = {allowances.take(subject, Math.max(argumentBytes, heldBytes))};
    if (weight[0] == 0) {
      decline(listener, SubjectQuotas.USED_UP);
      return null;
    }
    return () -> {
      allowances.giveBack(subject, weight[0]);
      weight[0] = 0;
    };
  }

  /** The gateway's own numbers serve all its clients, so none of them may appear in a receipt. */
  private boolean needsScope(Request request) {
    ActorMethod method = request.method();
    return !scope.isShared()
        && method.kind() != ActorMethod.Kind.QUERY
        && (request.idempotencyKey() != null || isForCopy(method));
  }

  private static boolean isForCopy(ActorMethod method) {
    return method.mayBeTentative();
  }

  private Request named(Request request) {
    return request.withCaller(CallerNames.of(pass.identity()));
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
