package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.directory.Topology;
import dev.tern.core.task.TaskCall.Kind;
import dev.tern.core.task.TaskCall.State;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The {@link InDoubtUpdate} of each update in one task's log. The log never shows less than is
 * true: an exposure is logged before its update leaves, and taken back only by a run that sends no
 * more.
 */
final class InDoubtUpdates {
  private final TaskLog log;
  private final Map<Integer, InDoubtUpdate> byCall = new LinkedHashMap<>();

  /** Whether some were renewed or taken back since the log last had them. */
  private boolean changed;

  InDoubtUpdates(TaskLog log) {
    this.log = log;
  }

  /** Takes note of a step that is in the log, and of the calls that it added. */
  void logged(TaskStep step, Collection<TaskCall> added) {
    added.stream().filter(TaskCall::updates).forEach(it -> byCall.put(it.number, step.sent()));
  }

  /** Takes note of what an entry of the log says of earlier steps. */
  void amended(TaskStep entry) {
    byCall.putAll(entry.amended());
  }

  /**
   * Decides which of the updates that earlier runs left open this run may send. Returns false if
   * the log cannot be told of that here and now.
   */
  boolean takeOver(Collection<TaskCall> open, Topology topology) {
    InDoubtUpdate now = log.now();
    for (TaskCall call : open) {
      InDoubtUpdate earlier = byCall.get(call.number);
      if (earlier == null) {
        continue;
      }
      call.doubtful = !earlier.isTakenBack();
      if ((call.doubtful && ages(call) && earlier.tooOldAt(now))
          || (call.kind == Kind.REGIONAL_UPDATE && topology.passesLoss(earlier.region()))) {
        call.state = State.STRANDED;
      } else if (!call.doubtful) {
        byCall.put(call.number, earlier.renewedAt(now));
        changed = true;
      }
    }
    return save();
  }

  /** Whether an update's receiver may forget the outcome, whatever the task has heard. */
  private boolean ages(TaskCall update) {
    return update.awaited == null || (update.postmark != null && !log.beganWithHolds());
  }

  /** Whether the log allows that an attempt at this update has taken effect. */
  boolean mayHaveArrived(TaskCall update) {
    return byCall.get(update.number) instanceof InDoubtUpdate it && !it.isTakenBack();
  }

  /** The region that may have taken a logged update. */
  int regionOf(TaskCall update) {
    return Objects.requireNonNull(byCall.get(update.number)).region();
  }

  /** Takes note of the answer to an attempt at an update that left at {@code sent}. */
  void answered(TaskCall update, InDoubtUpdate sent, Answer answer) {
    if (!update.updates()) {
      return;
    }
    update.doubtful |= answer instanceof Answer.InDoubt || answer instanceof Answer.Tentative;
    if (answer instanceof Answer.Tentative || UnfinishedTaskAnswers.saysUnfinished(answer)) {
      // The term of its outcome has not begun.
      byCall.computeIfPresent(update.number, (_, it) -> it.renewedAt(sent));
      changed = true;
    }
  }

  /** Logs what a run that is ending with no outcome has learned, if that can be done. */
  void runEnded(Collection<TaskCall> open) {
    for (TaskCall call : open) {
      if (call.state == State.STALLED && !call.doubtful) {
        byCall.computeIfPresent(call.number, (_, it) -> it.takenBack());
        changed = true;
      }
    }
    save();
  }

  private boolean save() {
    changed = changed && !log.append(TaskStep.amendment(log.now(), byCall));
    return !changed;
  }
}
