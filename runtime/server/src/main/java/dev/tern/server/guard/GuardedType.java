package dev.tern.server.guard;

import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Interceptor;
import dev.tern.api.TaskContext;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TaskHooks;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.schema.Catalog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An actor type whose code runs under the {@link Watchdog}. Its methods still name the bare type,
 * so whoever runs code must take the type from the catalog.
 */
public final class GuardedType<A> implements ActorType<A> {
  /** Reading or writing a large state is honest work, and an actor is of no use without it. */
  static final int CODEC_SLACK = 4;

  /** Loading a smaller one is slow only for its constructors and hooks, which get no slack. */
  private static final int LARGE_STATE_BYTES = 256 << 10;

  private final ActorType<A> type;
  private final Instances instances;
  private final ActorCode methods;
  private final ActorCode creation;
  private final ActorCode deletion;
  private final ActorCode construction;
  private final ActorCode coding;
  private final ActorCode loading;

  GuardedType(ActorType<A> type, long limitMs) {
    this.type = type;
    instances = type.instances();
    methods = new ActorCode(type.name(), type, limitMs);
    creation = new ActorCode(type.name() + "'s @OnCreate", null, limitMs);
    deletion = new ActorCode(type.name() + "'s @OnDelete", null, limitMs);
    construction = new ActorCode(type.name() + "'s constructor", null, limitMs);
    coding = new ActorCode("Loading or saving a " + type.name(), null, CODEC_SLACK * limitMs, true);
    loading = new ActorCode("Loading a " + type.name(), null, limitMs, true);
  }

  /** The same actors and interceptors, none of which may hold a thread for longer than this. */
  public static Catalog guard(Catalog bare, long limitMs) {
    // Or a task's first run would read class files on the loop, and against its limit.
    bare.types().stream()
        .<ActorMethod>flatMap(it -> it.methods().stream())
        .filter(it -> it.kind() == ActorMethod.Kind.TASK)
        .forEach(TaskHooks::piecesOf);
    return new Catalog(
        bare.types().stream().<ActorType<?>>map(it -> new GuardedType<>(it, limitMs)).toList(),
        bare.interceptors().stream().map(it -> guard(it, limitMs)).toList(),
        bare.services());
  }

  private static Interceptor guard(Interceptor bare, long limitMs) {
    ActorCode code = new ActorCode(bare.getClass().getName(), null, limitMs);
    return call -> {
      ActorThread thread = ActorThread.enter(code, 0, null);
      try {
        bare.intercept(call);
      } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
        thread.threw(e);
        throw e;
      } finally {
        thread.exit();
      }
    };
  }

  @Override
  public void invoke(A actor, int methodId, Input arguments, Context context, Output result) {
    ActorThread thread = ActorThread.enter(methods, methodId, context);
    WriteMarks.mayWrite();
    try {
      type.invoke(actor, methodId, arguments, context, result);
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      thread.threw(e);
      throw e;
    } finally {
      thread.exit();
    }
  }

  @Override
  public boolean lastRunWroteNothing() {
    return WriteMarks.noneSinceMethodBegan()
        && type.getClass().getClassLoader() instanceof WeavingLoader loader
        && loader.marksEveryWrite();
  }

  @Override
  public void checkArguments(int methodId, Input arguments, Context context) {
    ActorThread thread = ActorThread.enter(methods, methodId, context);
    try {
      type.checkArguments(methodId, arguments, context);
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      thread.threw(e);
      throw e;
    } finally {
      thread.exit();
    }
  }

  @Override
  public CompletableFuture<byte[]> start(int methodId, Input arguments, TaskContext context) {
    return new GuardedTask(methods, methodId, context).start(type, arguments);
  }

  @Override
  public void onCreate(A actor, UpdateContext context) {
    ActorThread thread = ActorThread.enter(creation, 0, context);
    try {
      type.onCreate(actor, context);
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      thread.threw(e);
      throw e;
    } finally {
      thread.exit();
    }
  }

  @Override
  public void onDelete(A actor, UpdateContext context) {
    ActorThread thread = ActorThread.enter(deletion, 0, context);
    try {
      type.onDelete(actor, context);
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      thread.threw(e);
      throw e;
    } finally {
      thread.exit();
    }
  }

  @Override
  public A create() {
    ActorThread thread = ActorThread.enter(construction, 0, null);
    try {
      return type.create();
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      thread.threw(e);
      throw e;
    } finally {
      thread.exit();
    }
  }

  @Override
  public void writeState(A actor, Output out) {
    ActorThread thread = ActorThread.enter(coding, 0, null);
    try {
      type.writeState(actor, out);
    } catch (RuntimeException | OutOfMemoryError e) {
      thread.threw(e);
      throw e;
    } finally {
      thread.exit();
    }
  }

  @Override
  public A readState(Input in) {
    ActorThread thread =
        in.remaining() < LARGE_STATE_BYTES
            ? ActorThread.enter(loading, 0, null)
            : ActorThread.enter(coding, 0, in);
    try {
      return type.readState(in);
    } catch (RuntimeException | OutOfMemoryError e) {
      thread.threw(e);
      throw e;
    } finally {
      thread.exit();
    }
  }

  @Override
  public boolean isAsLoaded(A actor) {
    ActorThread thread = ActorThread.enter(coding, 0, null);
    try {
      return type.isAsLoaded(actor);
    } catch (RuntimeException | OutOfMemoryError e) {
      thread.threw(e);
      throw e;
    } finally {
      thread.exit();
    }
  }

  @Override
  public void rewrite(Shape.Struct stored, Input in, Output out) {
    ActorThread thread = ActorThread.enter(coding, 0, null);
    try {
      type.rewrite(stored, in, out);
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      thread.threw(e);
      throw e;
    } finally {
      thread.exit();
    }
  }

  @Override
  public String name() {
    return type.name();
  }

  @Override
  public String storedName() {
    return type.storedName();
  }

  @Override
  public int id() {
    return type.id();
  }

  @Override
  public Instances instances() {
    return instances;
  }

  @Override
  public List<? extends ActorMethod> methods() {
    return type.methods();
  }

  @Override
  public @Nullable ActorMethod method(int id) {
    return type.method(id);
  }

  @Override
  public Shape.Struct state() {
    return type.state();
  }

  @Override
  public boolean hasDropped(int methodId) {
    return type.hasDropped(methodId);
  }

  @Override
  public boolean hasEffects() {
    return type.hasEffects();
  }

  @Override
  public boolean hasEffects(int methodId) {
    return type.hasEffects(methodId);
  }

  @Override
  public long expiryMs() {
    return type.expiryMs();
  }

  @Override
  public boolean alwaysReadsBack() {
    return type.alwaysReadsBack();
  }

  @Override
  public boolean isTimeless(int methodId) {
    return type.isTimeless(methodId);
  }

  @Override
  public boolean onlyReads(int methodId) {
    return type.onlyReads(methodId);
  }

  @Override
  public boolean isInternal(int methodId) {
    return type.isInternal(methodId);
  }

  @Override
  public boolean survivesRegion(int methodId) {
    return type.survivesRegion(methodId);
  }

  @Override
  public @Nullable PresenceHooks presenceOf(int queryId) {
    return type.presenceOf(queryId);
  }
}
