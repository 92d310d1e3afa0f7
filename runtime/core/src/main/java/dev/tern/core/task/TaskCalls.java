package dev.tern.core.task;

import dev.tern.api.Instances;
import dev.tern.api.Services;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TaskHooks;
import dev.tern.api.spi.TradePart;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.weave.TaskPieces;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.task.TaskCall.Kind;
import java.time.Instant;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * All that a task's code sees of Tern. It numbers the code's calls, gives them ids and keeps their
 * fingerprint, but sends none: the {@link TaskRun} decides when that is safe.
 */
final class TaskCalls {
  private static final int MOST_SHARED_VERSIONS = 1024;

  private final Loop loop;
  private final Caller caller;
  private final Services services;
  private final ClassLoader application;
  private final TaskLog log;
  private final CallMessage.Call call;

  /** The task's calls are held against whoever called the task. */
  private final CallAttempt attempt;

  private final Consumer<TaskCall> onCall;
  private final TaskFailures failures;
  private final Map<ActorId, Integer> updatesByCallee = new HashMap<>();
  private final CallsDigester digester;
  private final Catalog catalog;
  private final CallNumbers numbers = new CallNumbers();
  private final AskedWork work = new AskedWork();

  /** Those that the code has asked for. */
  private final IdentityHashMap<Object, Boolean> givenServices = new IdentityHashMap<>(0);

  private final TaskStages stages = new TaskStages();
  private @Nullable TaskClock clock;
  private @Nullable WorkMarker marker;

  /** Null unless the task began under disk format 6 or older. */
  private @Nullable EarlierFingerprints earlier;

  private int mintedKeys;
  private long fingerprint;
  private @Nullable RandomGenerator random;

  /** Whether the task's own actor is multi-instance. */
  private final boolean isShared;

  /** The highest version of the task's own actor that it has seen. */
  private long version;

  /** As in {@link Answer.Confirmed}. A replay comes to the same. */
  private final Map<Long, Long> sharedVersions = new TreeMap<>();

  TaskCalls(
      Loop loop,
      Caller caller,
      Catalog catalog,
      TaskLog log,
      CallAttempt attempt,
      Consumer<TaskCall> onCall,
      TaskFailures failures) {
    this.failures = failures;
    this.loop = loop;
    this.caller = caller;
    this.catalog = catalog;
    this.services = catalog.services();
    this.application = attempt.method().type().getClass().getClassLoader();
    this.log = log;
    this.call = attempt.call();
    this.attempt = attempt;
    this.isShared = attempt.method().type().instances() == Instances.MULTI;
    this.onCall = onCall;
    // A run whose updates would have other ids must not go on from this one's log.
    this.fingerprint = log.hasDoubtfulNumber() ? 2 : 0;
    this.digester = new CallsDigester(catalog, log, fingerprint);
  }

  /** A hash of the bytes of the calls so far, in their order. It is odd once there is any. */
  long fingerprint() {
    return fingerprint;
  }

  CallsDigest digest() {
    return digester.digest();
  }

  int count() {
    return numbers.count();
  }

  CallNumbers numbers() {
    return numbers;
  }

  AskedWork work() {
    return work;
  }

  TaskClock clock() {
    if (clock == null) {
      clock = new TaskClock(this, log);
    }
    return clock;
  }

  TaskStages stages() {
    return stages;
  }

  /** Call this before the code starts, with the steps that it is to be told again. */
  void expect(List<TaskStep> steps) {
    numbers.expect(steps);
    work.expect(steps);
    if (!steps.isEmpty() && steps.getFirst().predatesDigests()) {
      earlier = new EarlierFingerprints(catalog, fingerprint);
    }
  }

  /** Whether the code has made just the calls that it had by the next of those steps. */
  boolean hasCallsOf(TaskStep step) {
    boolean meanTheSame =
        step.digest() instanceof CallsDigest logged
            ? logged.agreesWith(digest())
            : earlier != null && earlier.match(step.fingerprint());
    return work.difference() == null
        && isOrderKnown()
        && (meanTheSame || fingerprint == step.fingerprint());
  }

  /** Pieces of work that an older format logged may have changed places unseen. */
  private boolean isOrderKnown() {
    return !numbers.hasGap() && (work.unmarkedCount() < 2 || !numbers.wereReordered());
  }

  /**
   * A task's outcome, with the versions to which it has brought its actors. Call this at its end,
   * since updates that the code did not await count too.
   */
  Answer withVersions(Answer outcome) {
    Map<Long, Long> versions = new TreeMap<>(sharedVersions);
    if (outcome instanceof Answer.Confirmed it) {
      return new Answer.Confirmed(version, it.result(), 0, versions);
    }
    if (isShared && version > 0) {
      versions.merge(call.actor().digest(), version, Math::max);
    }
    return outcome instanceof Answer.Rejected it
        ? new Answer.Rejected(it.reason(), it.lost(), null, versions)
        : outcome;
  }

  private void noteVersions(ActorId callee, ActorMethod method, Answer.Confirmed answer) {
    if (callee.equals(call.actor())) {
      version = Math.max(version, answer.version());
    } else if (method.type().instances() == Instances.MULTI
        && method.kind() != ActorMethod.Kind.QUERY) {
      noteShared(callee.digest(), answer.version());
    }
  }

  private void noteShared(long actor, long itsVersion) {
    if (sharedVersions.size() < MOST_SHARED_VERSIONS || sharedVersions.containsKey(actor)) {
      sharedVersions.merge(actor, itsVersion, Math::max);
    }
  }

  /** Gives the code a turn. */
  void run(Runnable turn) {
    ScopedValue.where(TaskHooks.RUNNING, context()).run(turn);
  }

  /** The context that the code is started with. */
  TaskContext context() {
    return new LimitedContext(this, TaskCall.NO_LIMIT);
  }

  String key() {
    return call.actor().key();
  }

  Instant now() {
    return Instant.ofEpochMilli(log.startedWallMs());
  }

  RandomGenerator random() {
    if (random == null) {
      random = log.stream("draws");
    }
    return random;
  }

  String mintKey() {
    return log.mintedKey(mintedKeys++);
  }

  <S> S service(Class<S> type) {
    S service = services.get(type);
    givenServices.put(service, true);
    return service;
  }

  void call(Request asked, long limitMs, Consumer<Answer> listener) {
    Request request =
        asked.withTrace(call.trace()).withCaller(attempt.caller()).withBornMs(log.runDateMs());
    ActorId callee = ActorId.of(request.method().type().id(), request.key());
    Consumer<Answer> watched =
        answer -> {
          if (answer instanceof Answer.Confirmed it) {
            noteVersions(callee, request.method(), it);
          }
          AnswerCodec.sharedVersionsOf(answer).forEach(this::noteShared);
          listener.accept(answer);
        };
    Output content = new Output(request.arguments().length + 128).writeBytes(callee.bytes());
    content.writeInt(request.method().id()).writeLong(request.ifVersion());
    content.writeString(Objects.requireNonNullElse(request.idempotencyKey(), ""));
    content.writeByte(request.view().ordinal());
    boolean multi = request.method().type().instances() == Instances.MULTI;
    boolean home = !multi && callee.equals(call.actor());
    if (request.method().kind() == ActorMethod.Kind.QUERY) {
      read(
          new CallContent(Kind.READ, content, request),
          home,
          limitMs,
          then -> caller.query(request, 0, then),
          watched);
      return;
    }
    boolean toCopy = multi && request.method().kind() == ActorMethod.Kind.UPDATE;
    boolean toTask = request.method().kind() == ActorMethod.Kind.TASK;
    TaskCall update =
        number(
            new CallContent(toCopy ? Kind.REGIONAL_UPDATE : Kind.UPDATE, content, request),
            limitMs,
            (it, then) -> {
              CallId current = Objects.requireNonNull(it.id);
              if (toTask && it.doubtful) {
                caller.repeatTask(request, current, it.floorNow(), then);
              } else {
                caller.call(request, current, it.floorNow(), then);
              }
            },
            watched,
            it -> giveIds(it, request, callee, toCopy || toTask));
    update.callsTask = toTask;
    update.hasOwnKey = request.idempotencyKey() != null;
    int method = request.method().id();
    update.reachesOthers =
        toTask || method == TradePart.METHOD || request.method().type().hasEffects(method);
    update.staysHome = home && !toTask && method != TradePart.METHOD;
    update.holdsOthersVersion = !home && request.ifVersion() != Request.ANY_VERSION;
    update.birthRegion = callee.birthRegion();
    update.needsResult = request.method().result() != Shape.Primitive.VOID;
    onCall.accept(update);
  }

  private void giveIds(TaskCall update, Request request, ActorId callee, boolean named) {
    CallId id =
        request.idempotencyKey() != null
            ? CallId.named(request.idempotencyKey())
            : childId(callee, named);
    CallId stamp =
        request.idempotencyKey() == null || log.numbersUpdates() ? null : log.childId(-count());
    update.identifier =
        times ->
            identify(update, request, callee, renewed(id, update.hasOwnKey ? 0 : times), stamp);
    update.identifier.accept(0);
  }

  private static CallId renewed(CallId first, int times) {
    if (times == 0) {
      return first;
    }
    // No key's text begins with this byte.
    Output out = new Output().writeByte(0xFF).writeInt(times);
    first.write(out);
    CallId next = CallId.digestOf(out.toBytes());
    return first.awaited() ? next.asAwaited(first.day()) : next;
  }

  private void identify(
      TaskCall update, Request request, ActorId callee, CallId id, @Nullable CallId stamp) {
    update.id = id;
    update.floor = floorFor(id);
    if (id.awaited()) {
      update.awaited = new TaskCall.Awaited(callee, List.of(id));
    } else if (stamp != null) {
      update.postmark = TaskKeyStamp.insteadOf(stamp);
      update.awaited = new TaskCall.Awaited(callee, update.postmark.ids(id));
    }
    if (request.method().type().instances() == Instances.SINGLE && callee.equals(call.actor())) {
      update.ownUpdate = ownUpdate(request, id);
    } else if (update.kind == Kind.REGIONAL_UPDATE) {
      update.regional = message(callee, request, id);
    }
  }

  void inquire(String receipt, long limitMs, Consumer<Answer> listener) {
    CallContent content = new CallContent(Kind.READ, new Output().writeString(receipt), null);
    read(content, false, limitMs, then -> caller.inquire(receipt, then), listener);
  }

  WorkMark markOf(Callable<?> piece) {
    if (marker == null) {
      TaskPieces task = TaskHooks.piecesOf(attempt.method());
      marker =
          new WorkMarker(
              catalog.valueClasses(), task, log.stream("marks").nextLong(), givenServices);
    }
    return marker.markOf(piece);
  }

  <T> CompletableFuture<T> blocking(
      Callable<T> piece, WorkMark mark, long limitMs, boolean isOneAttempt) {
    BlockingCall<T> blocking =
        new BlockingCall<>(loop, application, failures, piece, isOneAttempt, stages.create());
    int logged = work.numberFor(mark);
    TaskCall asked =
        number(
            new CallContent(Kind.BLOCKING, new Output(), null),
            it -> numbers.isFree(logged) ? logged : numbers.numberFor(it),
            limitMs,
            (_, then) -> blocking.start(then),
            blocking::tell,
            _ -> {});
    asked.work = blocking;
    work.add(asked.number, mark);
    onCall.accept(asked);
    return blocking.future;
  }

  /** Tells the time once it is {@code wakeMs}. If work is to follow, the task's end waits. */
  void sleep(long wakeMs, boolean leadsToWork, LongConsumer then) {
    Consumer<Answer> listener =
        answer -> {
          log.woke(TaskClock.timeIn(answer));
          then.accept(TaskClock.timeIn(answer));
        };
    CallContent content =
        new CallContent(Kind.READ, new Output().writeBoolean(wakeMs == TaskCall.AT_ONCE), null);
    TaskCall asked = number(content, TaskCall.NO_LIMIT, (_, _) -> {}, listener, _ -> {});
    asked.staysHome = true;
    asked.wakeMs = wakeMs;
    asked.leadsToWork = leadsToWork;
    onCall.accept(asked);
  }

  /**
   * A tentative update may outlive the task, and so must not depend on the floor of the task's
   * caller. Another task must know that it may be a repeat, whichever run sends it, and its log
   * must move with its actor. So both of these have {@code named} ids.
   */
  private CallId childId(ActorId callee, boolean named) {
    CallId id = log.childId(updatesByCallee.merge(callee, 1, Integer::sum));
    return new CallId(id.named() || named, id.client(), id.sequence());
  }

  private long floorFor(CallId id) {
    return id.named() ? 0 : log.floor();
  }

  /** Null for a call that needs the host's door, to be traced, marked or found too large. */
  private TaskCall.@Nullable OwnUpdate ownUpdate(Request it, CallId id) {
    if (it.method().kind() != ActorMethod.Kind.UPDATE
        || it.trace() != null
        || it.method().survivesRegion()
        || it.arguments().length > Limits.ARGUMENT_BYTES) {
      return null;
    }
    return new TaskCall.OwnUpdate(message(call.actor(), it, id), it.method());
  }

  private CallMessage.Call message(ActorId callee, Request it, CallId id) {
    return new CallMessage.Call(
            0,
            callee,
            it.method().id(),
            id,
            floorFor(id),
            it.view(),
            it.ifVersion(),
            false,
            it.arguments())
        .withCaller(attempt.caller())
        .withResultMark(it.method().resultMark())
        .withBornMs(it.bornMs());
  }

  private void read(
      CallContent content,
      boolean home,
      long limitMs,
      Consumer<Consumer<Answer>> sender,
      Consumer<Answer> listener) {
    TaskCall asked = number(content, limitMs, (_, then) -> sender.accept(then), listener, _ -> {});
    asked.staysHome = home;
    asked.inquires = content.request() == null;
    onCall.accept(asked);
  }

  private TaskCall number(
      CallContent content,
      long limitMs,
      TaskCall.Sender sender,
      Consumer<Answer> listener,
      Consumer<TaskCall> inTurn) {
    return number(content, numbers::numberFor, limitMs, sender, listener, inTurn);
  }

  /** {@code inTurn} does what depends on the calls before this one. */
  private TaskCall number(
      CallContent content,
      IntUnaryOperator numberByMark,
      long limitMs,
      TaskCall.Sender sender,
      Consumer<Answer> listener,
      Consumer<TaskCall> inTurn) {
    int mark = content.addTo(new CallsDigester(catalog, log, 0)).mark();
    TaskCall asked =
        new TaskCall(numberByMark.applyAsInt(mark), content.kind(), limitMs, sender, listener);
    asked.resultMark = content.request() instanceof Request it ? it.method().resultMark() : 0;
    numbers.add(
        asked.number,
        mark,
        () -> {
          content.addTo(digester);
          fingerprint = content.fingerprintAfter(fingerprint, (_, arguments) -> arguments);
          if (earlier != null) {
            earlier.add(content);
          }
          inTurn.accept(asked);
        });
    return asked;
  }
}
