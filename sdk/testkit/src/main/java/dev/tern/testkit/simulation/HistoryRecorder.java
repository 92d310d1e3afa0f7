package dev.tern.testkit.simulation;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Address;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.history.Unanswered;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.Sight;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns intents into calls on the probes, and writes down all that comes back. */
final class HistoryRecorder {
  /** A receipt that some client was given. */
  record Issued(ProbedActor subject, long tag, String region, String token) {}

  private final World world;
  private final EarnedBans bans;
  private final Map<ProbedActor, List<Operation>> operations = new LinkedHashMap<>();
  private final IdentityHashMap<Request, Operation> byRequest = new IdentityHashMap<>();

  /** By their arguments, the appends to multi probes that tasks have yet to send. */
  private final Map<ByteBuffer, Operation> unsentByTasks = new HashMap<>();

  private final List<Unanswered> unanswered = new ArrayList<>();
  private final ClientStreams streams = new ClientStreams();
  private final List<Issued> receipts = new ArrayList<>();

  HistoryRecorder(World world, EarnedBans bans) {
    this.bans = bans;
    this.world = world;
  }

  Map<ProbedActor, List<Operation>> operations() {
    return operations;
  }

  List<Unanswered> unanswered() {
    return unanswered;
  }

  List<Issued> receipts() {
    return receipts;
  }

  SimClient connect(SimRegion region) {
    return region.connect(CallerSettings.defaults().withObserver(this::attemptEnded));
  }

  Operation read(SimClient client, ProbedActor subject, View view, UnaryOperator<Request> options) {
    Request request =
        subject.multi()
            ? MultiProbeRef.Requests.look(subject.key())
            : SingleProbeRef.Requests.look(subject.key());
    return call(client, subject, new Intent.Read(view), options.apply(request.withView(view)));
  }

  Operation append(
      SimClient client, ProbedActor subject, Intent.Append append, UnaryOperator<Request> options) {
    return call(
        client,
        subject,
        append,
        options.apply(request(subject, append).withIfVersion(append.ifVersion())));
  }

  Operation inquire(SimClient client, Issued receipt) {
    Operation operation = begin(client, receipt.subject(), new Intent.Inquire(receipt.tag()));
    client.caller().inquire(receipt.token(), answer -> hear(operation, answer, sight(answer)));
    return operation;
  }

  /** Starts a task, which is recorded as the three appends that it makes. */
  void relay(
      SimClient client,
      long tag,
      String key,
      String single,
      String multi,
      UnaryOperator<Request> options) {
    List<Operation> appends =
        List.of(
            begin(client, new ProbedActor(Instances.SINGLE, key), Intent.Append.plain(tag)),
            begin(client, new ProbedActor(Instances.SINGLE, single), Intent.Append.plain(tag + 1)),
            begin(client, new ProbedActor(Instances.MULTI, multi), Intent.Append.plain(tag + 2)));
    appends.forEach(Operation::markByTask);
    Request toMulti = MultiProbeRef.Requests.append(multi, tag + 2, 0);
    unsentByTasks.putIfAbsent(ByteBuffer.wrap(toMulti.arguments()), appends.getLast());
    // A task's calls are held against whoever called the task.
    bans.called(client, appends.get(0).subject(), SingleProbeRef.Requests.append(key, tag, 0));
    bans.called(
        client, appends.get(1).subject(), SingleProbeRef.Requests.append(single, tag + 1, 0));
    bans.called(client, appends.get(2).subject(), toMulti);
    client
        .caller()
        .call(
            options.apply(SingleProbeRef.Requests.relay(key, tag, single, multi)),
            answer -> relayed(appends, answer));
  }

  /** A task runs where its actor is, which only the network can tell. */
  void sent(SimProcess from, CallMessage.Call call) {
    if (call.method() == MultiProbeType.APPEND.id()
        && from.role() == SimProcess.Role.NODE
        && unsentByTasks.remove(ByteBuffer.wrap(call.arguments())) instanceof Operation append) {
      append.markSentFrom(from.region());
    }
  }

  /**
   * Counts one more attempt for the appends that these calls carried. Each has arguments of its
   * own.
   */
  void countAgain(List<CallMessage.Call> twins) {
    Set<ByteBuffer> arguments = new HashSet<>();
    twins.forEach(twin -> arguments.add(ByteBuffer.wrap(twin.arguments())));
    byRequest.forEach(
        (request, operation) -> {
          if (operation.intent() instanceof Intent.Append
              && arguments.contains(ByteBuffer.wrap(request.arguments()))) {
            operation.countAttempt();
          }
        });
  }

  private void relayed(List<Operation> appends, Answer answer) {
    for (int i = 0; i < appends.size(); i++) {
      if (answer instanceof Answer.Confirmed(_, byte[] result, _, _) && result != null) {
        Sight sight = SingleProbeType.RELAY.decode(result).get(i);
        hear(appends.get(i), new Answer.Confirmed(sight.log().size(), null), sight);
      } else {
        // A task is not atomic: one that is rejected may have made some of its updates.
        hear(
            appends.get(i),
            answer instanceof Answer.Rejected it ? new Answer.InDoubt(it.reason()) : answer,
            null);
      }
    }
  }

  /** For a call that is in no history. A stop of it still counts against its client. */
  void noteUnrecorded(SimClient client, Request request) {
    bans.called(
        client, new ProbedActor(request.method().type().instances(), request.key()), request);
  }

  private Operation call(SimClient client, ProbedActor subject, Intent intent, Request request) {
    Operation operation = begin(client, subject, intent);
    if (request.idempotencyKey() != null) {
      operation.markNamed();
    }
    byRequest.put(request, operation);
    bans.called(client, subject, request);
    noteIfDormant(client, operation);
    streams.call(
        client,
        operation,
        request,
        answer -> {
          noteIfDormant(client, operation);
          hear(operation, asRefusalIfQuarantined(client, subject, request, answer), sight(answer));
        });
    return operation;
  }

  private static void noteIfDormant(SimClient client, Operation operation) {
    if (operation.subject().multi() && operation.heard().isEmpty()) {
      ActorId actor = ActorId.of(MultiProbeType.INSTANCE.id(), operation.subject().key());
      if (client.region().nodes().stream().anyMatch(it -> it.copyOnlyInStore(actor))) {
        operation.markCopyDormant();
      }
    }
  }

  private Operation begin(SimClient client, ProbedActor subject, Intent intent) {
    Operation operation = new Operation(subject, intent, client.region().name(), world.nanos());
    operations.computeIfAbsent(subject, _ -> new ArrayList<>()).add(operation);
    world.trace(() -> "CALL " + client.process() + " " + intent + " on " + subject);
    return operation;
  }

  /**
   * A quarantined call is held to what a refusal promises: it was not applied, and never will be.
   */
  private Answer asRefusalIfQuarantined(
      SimClient client, ProbedActor subject, Request request, Answer answer) {
    if (answer instanceof Answer.Invalid it && it.reason().contains("is quarantined")) {
      bans.check(client, subject, request);
      world.count("call quarantined");
      return new Answer.Refused(Answer.Cause.OVERLOADED, it.reason());
    }
    return answer;
  }

  private void hear(Operation operation, Answer answer, @Nullable Sight sight) {
    operation.heard().add(new ObservedAnswer(world.nanos(), answer, sight));
    world.count("answer: " + answer.getClass().getSimpleName());
    world.trace(() -> "HEARD " + operation);
    if (operation.intent() instanceof Intent.Append append
        && answer instanceof Answer.Tentative it
        && it.receipt() != null) {
      receipts.add(
          new Issued(operation.subject(), append.tag(), operation.region(), it.receipt().token()));
    }
  }

  private void attemptEnded(
      Request request, Address host, long latencyNanos, @Nullable Answer answer) {
    Operation operation = byRequest.get(request);
    if (operation != null) {
      operation.countAttempt();
      if (answer instanceof Answer.Confirmed it) {
        operation.markServed(it.version());
      }
      if (answer == null || answer instanceof Answer.Refused || answer instanceof Answer.InDoubt) {
        operation.markAttemptFailed();
      }
      if (answer == null) {
        unanswered.add(
            new Unanswered(operation, host.host(), world.nanos() - latencyNanos, latencyNanos));
      }
    }
  }

  private static Request request(ProbedActor subject, Intent.Append append) {
    String key = subject.key();
    long tag = append.tag();
    int padding = append.paddingBytes();
    return switch (append.rule()) {
      case ALWAYS ->
          subject.multi()
              ? MultiProbeRef.Requests.append(key, tag, padding)
              : SingleProbeRef.Requests.append(key, tag, padding);
      case IF_EVEN ->
          subject.multi()
              ? MultiProbeRef.Requests.appendIfEven(key, tag, padding)
              : SingleProbeRef.Requests.appendIfEven(key, tag, padding);
      case TOO_LARGE ->
          subject.multi()
              ? MultiProbeRef.Requests.appendTooMuch(key, tag)
              : SingleProbeRef.Requests.appendTooMuch(key, tag);
      case NEVER ->
          subject.multi()
              ? MultiProbeRef.Requests.appendAndThrow(key, tag)
              : SingleProbeRef.Requests.appendAndThrow(key, tag);
    };
  }

  static @Nullable Sight sight(Answer answer) {
    byte[] result =
        switch (answer) {
          case Answer.Confirmed it -> it.result();
          case Answer.Tentative it -> it.result();
          default -> null;
        };
    return result == null ? null : SingleProbeType.LOOK.decode(result);
  }
}
