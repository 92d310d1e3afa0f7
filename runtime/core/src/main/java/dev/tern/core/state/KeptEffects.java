package dev.tern.core.state;

import dev.tern.api.spi.Answer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The letters, reminders and timers that an owner's updates have asked for, until they are saved.
 */
final class KeptEffects {
  private static final long DISCARDED = Long.MAX_VALUE;

  /** What the updates have asked for since {@link #take}, its weight, and the most. */
  private List<Effect> effects = List.of();

  private long effectBytes;
  private long firstReminderMs = Long.MAX_VALUE;
  private long effectRoomBytes = DISCARDED;
  private LetterBudgetCharges surcharges = LetterBudgetCharges.NONE;
  private UpdateOrigin origin = UpdateOrigin.UNKNOWN;

  /** Only an actor's owner keeps any, so nothing comes of a tentative run. */
  boolean areKept() {
    return effectRoomBytes != DISCARDED;
  }

  void keepUpTo(long roomBytes) {
    effectRoomBytes = roomBytes;
  }

  void setOrigin(UpdateOrigin next) {
    origin = next;
  }

  void setSurcharges(LetterBudgetCharges next) {
    surcharges = next;
  }

  int count() {
    return effects.size();
  }

  /** No reminder among them is due before this, unless it is a tick. */
  long firstReminderMs() {
    return firstReminderMs;
  }

  /** Forgets all but the first so many. Their room stays taken. */
  void truncate(int count) {
    effects = new ArrayList<>(effects.subList(0, count));
  }

  List<Effect> take() {
    List<Effect> taken = effects;
    effects = List.of();
    effectBytes = 0;
    firstReminderMs = Long.MAX_VALUE;
    return taken;
  }

  void add(Effect.TaskStart start) {
    effects = effects.isEmpty() ? new ArrayList<>() : effects;
    effects.add(start);
  }

  /** Takes what a turn has asked for, or returns why its update must be refused. */
  @Nullable Answer keep(List<Effect> asked, TurnContext context) {
    Answer objection = origin.objectionToEffects();
    return objection != null || add(asked, context) ? objection : LiveState.TOO_MANY_EFFECTS;
  }

  private boolean add(List<Effect> asked, TurnContext context) {
    if (!areKept()) {
      return true;
    }
    String player = origin.player();
    context.attributeEffects(player);
    long failedBytes =
        origin.isLetter()
            ? surcharges.bytesAgainstLetter(asked)
            : surcharges.bytesAgainstCall(asked, player);
    if (context.effectBytes() > Math.max(0, effectRoomBytes - effectBytes - failedBytes)) {
      return false;
    }
    effectBytes += context.effectBytes();
    for (Effect effect : asked) {
      if (effect instanceof Effect.Reminder it && !it.isTick()) {
        firstReminderMs = Math.min(firstReminderMs, it.dueMs());
      }
    }
    if (effects.isEmpty()) {
      effects = asked;
    } else {
      effects.addAll(asked);
    }
    return true;
  }
}
