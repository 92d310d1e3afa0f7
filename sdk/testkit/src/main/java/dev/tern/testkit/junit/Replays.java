package dev.tern.testkit.junit;

import dev.tern.api.Context;
import dev.tern.api.Letter;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.EventFloor;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.RestoreEra;
import dev.tern.core.CallId;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Catches updates and hooks that are not deterministic. Each is noted as it runs, and run again at
 * the end from its saved state. By then the real clock has moved, and so has whatever is static.
 * Also catches queries that change the state.
 */
final class Replays {
  private static final long MOST_BYTES = 64 << 20;
  private static final int OVERHEAD_BYTES = 200;

  /** What a run of an update came to. Of one that threw, only the fact counts. */
  private record Outcome(byte @Nullable [] result, byte @Nullable [] state, List<String> asked) {
    /** Follows the outcome of a run that the real context objected to, as no stand-in would. */
    static final Outcome UNREPEATABLE = new Outcome(null, null, List.of("too much"));

    @Nullable String differenceFrom(Outcome other) {
      if ((result == null) != (other.result == null)) {
        return "threw only once";
      }
      if (!Arrays.equals(result, other.result)) {
        return "returned another result";
      }
      if (!Arrays.equals(state, other.state)) {
        return "left another state";
      }
      return asked.equals(other.asked) ? null : "asked its context for other things";
    }
  }

  /** An update or a hook. */
  private interface Code<A> {
    void run(A actor, Context context, Output result);
  }

  /** All that one may depend on. */
  private record Turn<A>(
      ActorType<A> type,
      String name,
      Code<A> code,
      byte[] before,
      Class<?>[] contextTypes,
      String key,
      Instant now,
      long eventFloor,
      int restoreEra,
      long seed,
      List<String> minted) {

    /** Runs it, notes the outcome, and passes what it asks for on to the real context, if any. */
    void run(A actor, @Nullable Context real, Output result, List<Outcome> outcome) {
      List<String> asked = new ArrayList<>();
      RandomGenerator random = new SplittableRandom(seed);
      Queue<String> toMint = new ArrayDeque<>(minted);
      InvocationHandler context =
          (_, called, with) ->
              switch (called.getName()) {
                case "key" -> key;
                case "now" -> now;
                case "eventFloor" -> eventFloor;
                case "restoreEra" -> restoreEra;
                case "published" -> real == null ? null : forward(real, called, with);
                case "random" -> random;
                case "mintKey" -> {
                  if (real instanceof UpdateContext it) {
                    minted.add(it.mintKey());
                    yield minted.getLast();
                  }
                  yield Objects.requireNonNullElse(toMint.poll(), "one more");
                }
                default -> {
                  asked.add(
                      called.getName()
                          + Arrays.stream(with == null ? new Object[0] : with)
                              .map(Replays::describe)
                              .toList());
                  try {
                    yield real == null ? null : forward(real, called, with);
                  } catch (IllegalArgumentException objection) {
                    outcome.add(Outcome.UNREPEATABLE);
                    throw objection;
                  }
                }
              };
      outcome.add(new Outcome(null, null, List.of()));
      code.run(actor, (Context) proxy(context, contextTypes), result);
      outcome.set(0, new Outcome(result.toBytes(), encode(type, actor), asked));
    }

    Outcome runAgain() {
      List<Outcome> outcome = new ArrayList<>();
      A actor = type.readState(new Input(before));
      try {
        run(actor, null, new Output(), outcome);
      } catch (RuntimeException | StackOverflowError _) {
        // The outcome says that it threw.
      }
      return outcome.getFirst();
    }
  }

  private record Noted(Turn<?> turn, List<Outcome> outcome) {}

  private final List<Noted> noted = new ArrayList<>();
  private final ActorExceptions exceptions;
  private long bytes;
  private @Nullable String changingQuery;

  Replays(ActorExceptions exceptions) {
    this.exceptions = exceptions;
  }

  /** The same type, but that its updates and its exceptions are noted. */
  ActorType<?> recording(ActorType<?> type) {
    return (ActorType<?>) proxy(new Recording<>(type), ActorType.class);
  }

  /** Throws an {@link AssertionError} that names the first update to come out differently. */
  void check() {
    if (changingQuery != null) {
      throw new AssertionError(
          "The query %s changed its actor's state. Have it work on a copy, or make it an @Update."
              .formatted(changingQuery));
    }
    long lastRanAtMs = System.currentTimeMillis();
    while (System.currentTimeMillis() == lastRanAtMs) {
      LockSupport.parkNanos(200_000);
    }
    for (Noted it : noted) {
      String difference = it.turn().runAgain().differenceFrom(it.outcome().getFirst());
      if (difference != null && !it.outcome().contains(Outcome.UNREPEATABLE)) {
        throw new AssertionError(
            """
            %s.%s is not deterministic: run again on '%s', with the same state and arguments, it %s. \
            Take the time and random numbers from a Context parameter, keep nothing that matters in \
            static or transient fields, and store LinkedHashMap and LinkedHashSet rather than \
            HashMap and HashSet."""
                .formatted(it.turn().type().name(), it.turn().name(), it.turn().key(), difference));
      }
    }
  }

  private final class Recording<A> implements InvocationHandler {
    private final ActorType<A> type;

    Recording(ActorType<A> type) {
      this.type = type;
    }

    @Override
    public @Nullable Object invoke(Object self, Method called, Object[] with) throws Throwable {
      try {
        Object result = pass(self, called, with);
        if (result instanceof CompletableFuture<?> task) {
          var _ =
              task.exceptionally(
                  thrown -> {
                    exceptions.note(thrown);
                    return null;
                  });
        }
        return result;
      } catch (Throwable e) {
        exceptions.note(e);
        throw e;
      }
    }

    @SuppressWarnings("unchecked") // A host passes a type only the actors that it made.
    private @Nullable Object pass(Object self, Method called, Object[] with) throws Throwable {
      if (called.getName().equals("invoke") && isNoted((int) with[1])) {
        noteUpdate(
            (A) with[0], (int) with[1], (Input) with[2], (Context) with[3], (Output) with[4]);
        return null;
      }
      if (hook(called.getName()) instanceof Code<A> hook && bytes < MOST_BYTES) {
        note(called.getName(), hook, (A) with[0], (Context) with[1], new Output());
        return null;
      }
      if (called.getName().equals("invoke")
          && type.method((int) with[1]) instanceof ActorMethod method
          && method.kind() == ActorMethod.Kind.QUERY) {
        byte[] before = encode(type, (A) with[0]);
        forward(type, called, with);
        if (!Arrays.equals(before, encode(type, (A) with[0]))) {
          changingQuery = type.name() + "." + method.name();
        }
        return null;
      }
      // A host reaches a type through its methods too.
      return switch (forward(type, called, with)) {
        case ActorMethod method ->
            proxy(
                (_, asked, more) ->
                    asked.getName().equals("type") ? self : forward(method, asked, more),
                ActorMethod.class);
        case ActorType<?> another -> recording(another);
        case null -> null;
        case Object other -> other;
      };
    }

    private boolean isNoted(int method) {
      return bytes < MOST_BYTES
          && type.method(method) instanceof ActorMethod it
          && it.kind() == ActorMethod.Kind.UPDATE;
    }

    private @Nullable Code<A> hook(String name) {
      return switch (name) {
        case "onCreate" -> (actor, context, _) -> type.onCreate(actor, (UpdateContext) context);
        case "onDelete" -> (actor, context, _) -> type.onDelete(actor, (UpdateContext) context);
        default -> null;
      };
    }

    private void noteUpdate(A actor, int method, Input given, Context real, Output result) {
      byte[] arguments = given.readRaw(given.remaining());
      bytes += arguments.length;
      note(
          Objects.requireNonNull(type.method(method)).name(),
          (it, context, out) -> type.invoke(it, method, new Input(arguments), context, out),
          actor,
          real,
          result);
    }

    private void note(String name, Code<A> code, A actor, Context context, Output result) {
      Turn<A> turn =
          new Turn<>(
              type,
              name,
              code,
              encode(type, actor),
              context.getClass().getInterfaces(),
              context.key(),
              context.now(),
              context instanceof EventFloor it ? it.eventFloor() : 0,
              RestoreEra.of(context),
              context.random().nextLong(),
              new ArrayList<>(0));
      bytes += OVERHEAD_BYTES + 2L * turn.before().length;
      noted.add(new Noted(turn, new ArrayList<>(1)));
      turn.run(actor, context, result, noted.getLast().outcome());
    }
  }

  /** An argument of a context's method, by its content. */
  private static String describe(@Nullable Object argument) {
    return argument instanceof Letter it
        ? "%d.%d to %s with %s, else %s"
            .formatted(
                it.method().type().id(),
                it.method().id(),
                it.key(),
                CallId.digestOf(it.arguments()),
                describe(it.otherwise()))
        : String.valueOf(argument);
  }

  private static <A> byte[] encode(ActorType<A> type, A actor) {
    Output state = new Output();
    type.writeState(actor, state);
    return state.toBytes();
  }

  private static Object proxy(InvocationHandler handler, Class<?>... types) {
    return Proxy.newProxyInstance(ActorType.class.getClassLoader(), types, handler);
  }

  private static @Nullable Object forward(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
