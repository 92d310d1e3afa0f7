package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.directory.Topology;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.task.TaskCall.State;
import java.util.List;
import java.util.function.Consumer;

/** Takes one run's calls to where they must go, and brings it their answers at its own pace. */
final class TaskSender {
  /** The run whose calls these are. */
  interface Run {
    void answered(TaskCall call, Answer answer);

    /** Says whether the region that an update's key names has never joined. */
    void directorySaid(TaskCall call, boolean neverJoined);

    boolean overdue();

    void abandon();
  }

  private final Shard shard;
  private final TaskLog log;
  private final InDoubtUpdates exposures;
  private final TaskUpdateRelay relays;
  private final PacedAnswers answers;
  private final Run run;

  TaskSender(
      Shard shard,
      PacedAnswers answers,
      TaskLog log,
      InDoubtUpdates exposures,
      TaskUpdateRelay relays,
      Run run) {
    this.shard = shard;
    this.log = log;
    this.exposures = exposures;
    this.relays = relays;
    this.answers = answers;
    this.run = run;
  }

  void send(TaskCall call) {
    if (call.state == State.TIMED_OUT) {
      return;
    }
    // Where the actor has gone, another run may have done this work, or timed it out.
    if (run.overdue() || (!call.updates() && !log.isCurrent())) {
      run.abandon();
      return;
    }
    Topology topology = shard.host().cluster().topology();
    call.sentAt(shard.host().loop().millis());
    InDoubtUpdate sent = log.now();
    Consumer<Answer> listener =
        answer ->
            answers.give(
                () -> {
                  exposures.answered(call, sent, answer);
                  run.answered(call, answer);
                });
    if (call.regional != null && topology.successor(exposures.regionOf(call)) != sent.region()) {
      relays.send(topology.successor(exposures.regionOf(call)), call.relayed(), listener);
    } else if (call.kind == TaskCall.Kind.BLOCKING) {
      log.work().send(call, shard.host().loop(), listener);
    } else {
      call.sender.accept(listener);
    }
  }

  /** Lets go the calls of a step that is in the open batch. {@code task} is its latest attempt. */
  void sendAfterStep(List<TaskCall> logged, CallAttempt task) {
    logged.removeIf(it -> runsInSameBatch(it, task));
    shard.afterCommit(() -> logged.forEach(this::send));
  }

  /**
   * An update for a region that has not joined would be refused for ever, and once it is logged an
   * attempt may be under way. So the directory is asked first.
   */
  boolean awaitsDirectory(List<TaskCall> unlogged) {
    boolean awaits = false;
    for (TaskCall call : unlogged) {
      if (shard.host().cluster().topology().lacks(call.birthRegion)) {
        awaits = true;
        askDirectory(call);
      }
    }
    return awaits;
  }

  private void askDirectory(TaskCall call) {
    if (!call.atDirectory) {
      call.atDirectory = true;
      Consumer<Boolean> heard =
          neverJoined -> {
            call.atDirectory = false;
            run.directorySaid(call, neverJoined);
          };
      shard
          .host()
          .regionCheck()
          .neverJoined(call.birthRegion, sure -> answers.give(() -> heard.accept(sure)));
    }
  }

  /**
   * An update of the task's own actor is written after its step, by the same shard. So it need not
   * wait for that step, nor the code for its commit: all that the code does next waits at the gate.
   */
  private boolean runsInSameBatch(TaskCall call, CallAttempt task) {
    if (call.ownUpdate == null || run.overdue()) {
      return false;
    }
    CallAttempt attempt =
        call.nestedIn(
            task,
            answer -> shard.host().loop().execute(() -> answers.give(() -> ranOwn(call, answer))));
    if (attempt != null) {
      shard.host().stats().add(HostStats.Event.CALL);
      call.state = State.SENT;
      log.callActor(attempt);
    }
    return attempt != null;
  }

  private void ranOwn(TaskCall call, Answer answer) {
    if (call.undecidedBy(answer)) {
      call.doubtful |= answer instanceof Answer.InDoubt;
      shard.afterCommit(() -> send(call));
    } else {
      run.answered(call, answer);
    }
  }
}
