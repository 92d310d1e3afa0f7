package dev.tern.testkit.market;

import dev.tern.api.Letter;
import dev.tern.api.Rejected;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The state of a trader of either kind: its gold, and all that has happened to it. */
public class Books {
  static final long OPENING_GOLD = 1000;

  /** What is to become of a gift. */
  public enum Fate {
    WELCOME,
    /** The receiver takes it, and then throws. */
    UNWELCOME,
    /** The giver sends it, and then throws. */
    REGRETTED,
    /** The receiver has a bug, and so has the only fallback while the archive is broken. */
    CURSED
  }

  /** Its tag is unique. Traders are known by their keys, which say their kind. */
  public record Gift(long tag, String from, String to, long amount, Fate fate) {}

  /** A reminder or, if it is not durable, a timer. */
  public record Plan(long tag, String name, long delayMs, boolean durable) {}

  /** A plan that has been made, and neither carried out nor replaced nor cancelled. */
  public record Pending(Plan plan, long dueMs) {}

  long gold = OPENING_GOLD;
  int births;
  boolean doomed;
  final List<Gift> given = new ArrayList<>();
  final List<Gift> received = new ArrayList<>();
  final List<Gift> returned = new ArrayList<>();
  final Map<String, Pending> pending = new LinkedHashMap<>();

  /** Plans that came when they were not pending, or not yet due. */
  final List<Plan> misfired = new ArrayList<>();

  void give(UpdateContext context, Gift gift, Letter takeBack) {
    gold -= gift.amount();
    given.add(gift);
    Letter accept =
        Market.isMulti(gift.to())
            ? MultiTraderRef.to(gift.to()).accept(gift)
            : SingleTraderRef.to(gift.to()).accept(gift);
    if (gift.fate() == Fate.CURSED) {
      context.send(accept.orElse(ArchiveRef.to(Archive.KEY).keepCursed(gift)));
      return;
    }
    context.send(accept.orElse(takeBack).orElse(ArchiveRef.to(Archive.KEY).keepUnclaimed(gift)));
    if (gift.fate() == Fate.UNWELCOME) {
      // With no fallback and no gold behind it. It must vanish, and hold up none that follow.
      context.send(accept);
    }
    if (gift.fate() == Fate.REGRETTED) {
      throw new IllegalStateException("regretted");
    }
  }

  void accept(Gift gift) {
    gold += gift.amount();
    received.add(gift);
    if (gift.fate() == Fate.UNWELCOME) {
      throw new Rejected("unwelcome");
    }
    if (gift.fate() == Fate.CURSED) {
      throw new IllegalStateException("cursed");
    }
  }

  void takeBack(Gift gift) {
    gold += gift.amount();
    returned.add(gift);
  }

  void plan(UpdateContext context, Plan plan, Letter carryOut) {
    pending.put(plan.name(), new Pending(plan, context.now().toEpochMilli() + plan.delayMs()));
    if (plan.durable()) {
      context.remind(plan.name(), Duration.ofMillis(plan.delayMs()), carryOut);
    } else {
      context.startTimer(plan.name(), Duration.ofMillis(plan.delayMs()), carryOut);
    }
  }

  void cancel(UpdateContext context, String name) {
    pending.remove(name);
    context.cancel(name);
  }

  void carryOut(UpdateContext context, Plan plan) {
    Pending expected = pending.remove(plan.name());
    if (expected == null
        || !expected.plan().equals(plan)
        || (plan.durable() && context.now().toEpochMilli() < expected.dueMs())) {
      misfired.add(plan);
    }
  }

  void close(UpdateContext context, long delayMs) {
    doomed = true;
    if (delayMs == 0) {
      context.delete();
    } else {
      context.deleteAfter(Duration.ofMillis(delayMs));
    }
  }

  void archive(UpdateContext context) {
    context.send(ArchiveRef.to(Archive.KEY).bury(context.key(), this));
  }
}
