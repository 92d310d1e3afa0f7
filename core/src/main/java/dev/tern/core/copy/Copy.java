package dev.tern.core.copy;

import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.activation.Activation;
import dev.tern.core.activation.Activations;
import dev.tern.core.activation.Pace;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.directory.Location;
import dev.tern.core.link.ShardMessage.Cached;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Step;
import dev.tern.core.link.ShardMessage.Submit;
import dev.tern.core.port.Peer;
import dev.tern.core.sequencer.Batch;
import dev.tern.core.sequencer.Verdicts;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Memory;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Image;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.Update;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This region's copy of one multi-instance actor. */
public final class Copy extends Activation {
  /** A copy unused for this long stops following at the next push. */
  private static final long FOLLOWS_FOR_S = 3600;

  /** How long a copy with nothing queued goes on asking a sequencer that does not answer. */
  private static final long ASKS_FOR_S = 30;

  /**
   * The sequencer spaces its pushes by the state's size. Only outcomes, written whole, add a pause.
   */
  private static final int HEADER_BYTES_A_MS = 8 << 10;

  private static final int LONGEST_PAUSE_MS = 250;

  private final Prefix prefix;
  private final Journal journal;
  private final TentativeView view;
  private final Receipts receipts;
  private final Subscription subscription;
  private final Anteroom anteroom;
  private final Pace pace = new Pace(this, this::persist);

  private long usedAtS;
  private long savedUsedAtS;
  private boolean dirty;

  /** The subscription of the last push that has not yet been acknowledged, or 0. */
  private long owedAck;

  public Copy(Activations<?> among, ActorType<?> type, ActorId id) {
    super(among, type, id);
    prefix = new Prefix(type, id, site.scratch());
    subscription = new Subscription(shard, id);
    journal =
        new Journal(
            shard,
            id,
            this,
            batch -> subscription.send(new Submit(id, subscription.number(), batch.bytes())));
    view = new TentativeView(shard, this, journal, prefix::instantiate);
    receipts = new Receipts(shard, id, journal.ids());
    anteroom = new Anteroom(shard, this, subscription, this::serve);
  }

  /** Runs an update, or a query of the tentative or confirmed view. */
  public void call(Attempt attempt) {
    usedAtS = shard.clockS();
    if (usedAtS - savedUsedAtS > FOLLOWS_FOR_S / 2 && subscription.current()) {
      saveSoon();
    }
    subscription.begin(prefix.version());
    anteroom.enter(attempt);
  }

  public void track(CallMessage.Track track, Peer from) {
    if (receipts.track(track, from)) {
      saveSoon();
    }
  }

  public void inquire(Attempt attempt, UpdateReceipt receipt) {
    shard
        .memories()
        .recall(
            receipts.key(receipt.id()),
            this.<@Nullable Memory>pinned(
                memory -> {
                  Answer answer = standing(receipt, memory == null ? null : memory.answer());
                  if (answer instanceof Answer.Tentative) {
                    receipts.watch(receipt.id(), attempt.from());
                    attempt.answer(answer, receipt.issuedAtS());
                  } else {
                    attempt.answerAfterCommit(answer);
                  }
                }));
  }

  /** Takes a hint of where the sequencer is. */
  public void learn(Location location) {
    if (subscription.learn(location)) {
      if (subscription.awaited()) {
        subscription.ask(prefix.version());
      }
      journal.rewind();
      anteroom.thaw();
    }
  }

  public void receive(Push push) {
    boolean moved = subscription.learn(push.sequencer());
    boolean unused = shard.clockS() - usedAtS > FOLLOWS_FOR_S && journal.isEmpty();
    if (subscription.current() && unused) {
      site.stats().add(Stats.Event.UNSUBSCRIBED);
      subscription.end();
      dirty = true;
    }
    if (subscription.number() != 0
        && push.version() >= prefix.version()
        && push.position() >= journal.resolved()) {
      if (!advance(push)) {
        site.stats().add(Stats.Event.PUSH_GAP);
        return;
      }
      dirty |= subscription.confirm(push.subscription()) || moved;
    }
    if (moved) {
      journal.rewind();
    }
    owedAck = Math.max(owedAck, push.subscription());
    pace.request();
    anteroom.thaw();
  }

  /**
   * Whether every update that the copy accepted has its verdict, in the open batch or an earlier
   * one.
   */
  public boolean drained() {
    return loaded() && journal.isEmpty() && !dirty;
  }

  @Override
  protected void restore(Image image) {
    CopyHeader header = CopyHeader.read(image.header());
    prefix.restore(header.version(), image.state());
    usedAtS = header.usedAtS();
    savedUsedAtS = usedAtS;
    journal.startAt(header.position());
    receipts.restore(header.outcomes());
    subscription.restore(header);
  }

  @Override
  protected void restoreEntry(byte[] entry) {
    Batch batch = Batch.of(entry);
    batch.forEach(view::apply);
    journal.restore(batch);
  }

  @Override
  protected void resume() {
    usedAtS = shard.clockS();
    subscription.begin(prefix.version());
    journal.rewind();
  }

  @Override
  protected boolean unfinished() {
    return !journal.isEmpty() || subscription.awaited() || !anteroom.isEmpty();
  }

  @Override
  protected void pursue(long nowMs) {
    anteroom.thaw();
    if (subscription.awaited() && journal.isEmpty() && shard.clockS() - usedAtS > ASKS_FOR_S) {
      subscription.end();
    }
    subscription.pursue(nowMs, prefix.version());
    journal.pursue(nowMs, subscription.reachable());
    view.pursue(nowMs);
  }

  @Override
  protected void discard() {
    super.discard();
    journal.discard();
  }

  private void serve(Attempt attempt) {
    CallId call = attempt.call().id();
    if (attempt.answered()) {
      return;
    }
    if (attempt.isQuery()) {
      receipts.show(attempt, query(attempt.call()));
    } else if (call.named()) {
      shard
          .memories()
          .recall(
              receipts.key(call),
              this.<@Nullable Memory>pinned(
                  memory -> {
                    if (memory == null) {
                      update(attempt, null, shard.clockS());
                    } else {
                      update(attempt, memory.answerTo(attempt.call()), memory.keptAtS());
                    }
                  }));
    } else {
      receipts.outcomes().raiseFloor(call.client(), attempt.call().floor(), usedAtS);
      receipts.follow(call.client(), attempt.from());
      update(
          attempt,
          journal.ids().contains(call) ? stillQueued() : receipts.outcomes().recall(call),
          usedAtS);
    }
  }

  private Answer query(CallMessage.Call call) {
    boolean tentative = call.view() == View.TENTATIVE && !journal.isEmpty();
    LiveState source = tentative ? view.current() : prefix.live();
    Answer answer = source.unreadable();
    if (answer == null) {
      answer = source.query(call.method(), call.arguments(), site.loop().wallMs());
    }
    if (!(answer instanceof Answer.Confirmed it)) {
      return answer;
    }
    return tentative
        ? tentative(it.result(), null, journal.accepted())
        : new Answer.Confirmed(prefix.version(), it.result(), subscription.staleMs());
  }

  /** {@code earlier} is what an earlier attempt at the call came to, if there was one. */
  private void update(Attempt attempt, @Nullable Answer earlier, long issuedAtS) {
    Answer answer = earlier;
    if (attempt.answered()) {
      return;
    }
    if (earlier != null) {
      site.stats().add(Stats.Event.CALL_REPEATED);
    } else {
      answer = accept(Update.of(attempt.call(), site.loop().wallMs()));
    }
    if (answer instanceof Answer.Tentative) {
      receipts.issue(attempt, answer, shard.clock().receiptTimeS(issuedAtS));
    } else if (earlier == null) {
      attempt.answer(answer);
    } else {
      attempt.answerAfterCommit(earlier);
    }
  }

  private Answer accept(Update update) {
    Answer refusal = journal.refusal() != null ? journal.refusal() : view.current().unreadable();
    if (refusal != null) {
      return refusal;
    }
    Answer.Tentative answer;
    switch (view.apply(update)) {
      case Answer.Confirmed it -> answer = tentative(it.result(), null, journal.accepted() + 1);
      // The view may be behind, so only the sequencer can reject for good.
      case Answer.Rejected it -> answer = tentative(null, it.reason(), journal.accepted() + 1);
      case Answer invalid -> {
        return invalid;
      }
    }
    journal.add(update, answer);
    if (update.id().named()) {
      shard.memories().keep(receipts.key(update.id()), update.method(), answer);
    }
    site.stats().add(Stats.Event.UPDATE_TENTATIVE);
    changed();
    return answer;
  }

  private Answer.Tentative tentative(
      byte @Nullable [] result, @Nullable String objection, long position) {
    return new Answer.Tentative(
        view.baseVersion(),
        result,
        objection,
        shard.epoch(),
        position,
        subscription.staleMs(),
        null);
  }

  private Answer stillQueued() {
    return new Answer.Tentative(
        prefix.version(), null, null, shard.epoch(), 0, subscription.staleMs(), null);
  }

  private Answer standing(UpdateReceipt receipt, @Nullable Answer remembered) {
    CallId call = receipt.id();
    if (remembered != null) {
      return remembered;
    }
    if (!call.named() && journal.ids().contains(call)) {
      return stillQueued();
    }
    Answer outcome = receipts.outcomeOf(receipt, prefix.version());
    if (outcome != null) {
      return outcome;
    }
    if (!receipts.mayLose()) {
      return new Answer.Refused(
          Answer.Cause.OVERLOADED, "this actor has too many verdicts to record; ask again later");
    }
    receipts.lose(call, receipt.method());
    // Not paced, because the answer leaves with this batch and the rejection must be in it.
    dirty = true;
    persist();
    return Estate.LOST;
  }

  /** Takes a push's state and verdicts, both or neither. */
  private boolean advance(Push push) {
    List<Verdicts> pages =
        push.verdicts().stream()
            .map(Verdicts::of)
            .filter(page -> page.last() > journal.resolved())
            .toList();
    long versionBefore = prefix.version();
    if (!journal.continuedBy(pages, push.position()) || !prefix.leadsTo(push)) {
      subscription.reportGap(prefix.version());
      return false;
    }
    if (!prefix.advance(push)) {
      site.stats().add(Stats.Event.CHECKSUM_MISMATCH);
      subscription.reportGap(Step.NO_BASE);
      return false;
    }
    if (prefix.version() == versionBefore && pages.isEmpty()) {
      return true;
    }
    pages.forEach(receipts::decide);
    journal.resolve(push.position(), push.creditBytes());
    view.prefixChanged();
    dirty = true;
    return true;
  }

  private void saveSoon() {
    dirty = true;
    pace.request();
  }

  /**
   * Caches the prefix and trims the journal in one batch. Verdicts and the acknowledgement wait for
   * it.
   */
  private int persist() {
    int pauseMs = 0;
    if (dirty) {
      receipts.forgetExpired();
      savedUsedAtS = usedAtS;
      long following = subscription.current() ? subscription.number() : 0;
      CopyHeader header =
          new CopyHeader(
              prefix.version(),
              journal.resolved(),
              following,
              subscription.currentAtWallS(),
              usedAtS,
              subscription.sequencer(),
              receipts.outcomes());
      byte[] delta = prefix.takeChange();
      if (delta == null) {
        // Several pushes came since the last save. Together they may still have changed little.
        delta = Image.change(image().state(), prefix.state());
      }
      save(header.toBytes(site.scratch()), prefix.state(), delta);
      journal.trim();
      pauseMs = Math.min(image().header().length / HEADER_BYTES_A_MS, LONGEST_PAUSE_MS);
      dirty = false;
    }
    shard.afterCommit(receipts.takeUnsent());
    if (owedAck != 0) {
      Cached ack =
          new Cached(id, owedAck, prefix.version(), journal.resolved(), subscription.number() != 0);
      owedAck = 0;
      shard.afterCommit(() -> subscription.send(ack));
    }
    return pauseMs;
  }
}
