package dev.tern.core.ownership;

import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.ReplayingRunner;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Some calls run in order. Only the running state is touched, so that they can be run again. */
final class CallRun {
  private static final Answer TOO_MUCH_AT_ONCE =
      new Answer.Refused(
          Answer.Cause.OVERLOADED, "the calls before this one returned too much; try again");

  final Answer[] answers;
  private final OwnedActor resident;
  private final Shard shard;
  private final ClientTable clientTable;
  private final List<CallAttempt> attempts;

  /** By index among the attempts, whether that is an update which ran. */
  private final boolean[] ran;

  /** The index of each of those. Null for a lone attempt, which can have no twin. */
  private final @Nullable Map<CallId, Integer> indexes;

  CallRun(
      OwnedActor resident,
      Shard shard,
      ClientTable clientTable,
      List<CallAttempt> attempts,
      ReplayingRunner passes,
      long wallMs) {
    this.resident = resident;
    this.shard = shard;
    this.clientTable = clientTable;
    this.attempts = attempts;
    this.answers = new Answer[attempts.size()];
    this.ran = new boolean[answers.length];
    this.indexes = answers.length == 1 ? null : HashMap.newHashMap(answers.length);
    long resultBytes = 0;
    for (int i = 0; i < answers.length; i++) {
      if (resultBytes > Limits.RESULT_BYTES) {
        answers[i] = TOO_MUCH_AT_ONCE;
        continue;
      }
      CallMessage.Call call = attempts.get(i).call();
      Answer withheld = passes.withheld(i, resident.live());
      withheld = withheld != null ? withheld : shard.host().bans().objection(attempts.get(i));
      answers[i] =
          !attempts.get(i).isQuery()
              ? update(i, RecordedUpdate.of(call, wallMs), passes, withheld)
              : withheld != null ? withheld : resident.query(call, wallMs);
      resultBytes += AnswerCodec.payloadBytes(answers[i]);
    }
  }

  private Answer update(
      int index, RecordedUpdate update, ReplayingRunner passes, @Nullable Answer withheld) {
    Answer earlier = clientTable.recall(update.id(), update.method());
    if (earlier == null && shard.forgotten().mayInclude(update.bornMs())) {
      shard.host().stats().add(HostStats.Event.CALL_TOO_OLD);
      return CallDates.TOO_OLD;
    }
    Integer twin =
        earlier == null && indexes != null ? indexes.putIfAbsent(update.id(), index) : null;
    if (earlier == null && twin == null) {
      ran[index] = true;
      if (withheld != null) {
        return withheld;
      }
      if (!update.id().named()
          && clientTable.refusal(attempts.get(index).call()) instanceof Answer refusal) {
        return refusal;
      }
      LiveState running = resident.live();
      if (running.unwritable() instanceof Answer.Refused refusal) {
        return refusal;
      }
      return passes.apply(running, update, attempts.get(index));
    }
    shard.host().stats().add(HostStats.Event.CALL_REPEATED);
    return earlier != null
        ? earlier
        : new StoredOutcome(0, attempts.get(twin).call().method(), answers[twin])
            .answerTo(attempts.get(index).call());
  }

  /** Records the outcomes of the updates that ran, and returns whether there are any. */
  boolean remember() {
    boolean any = false;
    long nowS = shard.clockS();
    for (int index = 0; index < ran.length; index++) {
      CallMessage.Call call = attempts.get(index).call();
      if (!ran[index]
          || answers[index] instanceof Answer.Refused
          || AnswerCodec.turnedAway(answers[index])
          || (answers[index] instanceof Answer.Invalid it && it.flaw() == Answer.Flaw.MALFORMED)) {
        continue;
      }
      any = true;
      if (!call.id().named()) {
        clientTable.add(call, answers[index], nowS);
      } else if (!call.id().awaited() || !clientTable.ofTasks().add(call, answers[index])) {
        resident.remember(call, answers[index]);
      }
    }
    clientTable.save();
    return any;
  }
}
