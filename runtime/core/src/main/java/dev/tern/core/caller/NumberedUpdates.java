package dev.tern.core.caller;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.cluster.Routes;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import it.unimi.dsi.fastutil.longs.LongSortedSets;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The updates that carry this caller's own numbers. An actor has a lane only while some are open,
 * and a tentative update costs one slot of it.
 */
final class NumberedUpdates {
  private static final long SWEEP_MS = 100;
  private static final long QUIET_MS = 1000;
  private static final long MAX_QUIET_MS = 4000;

  /** One Track brings a bounded number of verdicts, so a stream that it started is soon renewed. */
  private static final long CATCH_UP_QUIET_MS = 20;

  /**
   * A copy keeps outcomes until the floor passes them, and while a backlog drains no call may come.
   * So the floor is also sent by itself, this many times for the most updates that may be open.
   */
  private static final int FLOORS_A_FULL_WINDOW = 512;

  private static final int REMEMBERED_ACTORS = 1 << 16;

  private static final int FEW_VERDICTS = 4;
  private static final int VERDICTS_A_SLICE = 512;

  private final Loop loop;
  private final Routes routes;
  private final RequestTracker courier;
  private final WatchedUpdates watched;
  private final int floorEveryVerdicts;
  private final long client;
  private final Map<ActorId, Lane> lanes = new HashMap<>();

  /**
   * The next number of each multi-instance actor whose lane closed lately, oldest first. Going on
   * from there lets its copy keep all this client's confirmations as one range.
   */
  private final Object2LongLinkedOpenHashMap<ActorId> nextNumbers =
      new Object2LongLinkedOpenHashMap<>();

  /** Lanes that had a tentative update at the last sweep, or since. */
  private final Set<Lane> tracked = new LinkedHashSet<>();

  /** Verdicts that have come. They are of open updates, so those bound them. */
  private final ArrayDeque<CallMessage.Verdicts> unread = new ArrayDeque<>();

  private long highestIssued;
  private int tentative;

  /** Once set, updates end without their verdicts, which a floor must not claim to have taken. */
  private boolean abandoned;

  /**
   * @param watched is given the updates that an earlier incarnation of the region accepted
   * @param below all its numbers lie above this
   */
  NumberedUpdates(
      Loop loop,
      Routes routes,
      RequestTracker courier,
      WatchedUpdates watched,
      int maxTentative,
      long client,
      long below) {
    this.highestIssued = below;
    this.watched = watched;
    this.floorEveryVerdicts = Math.ceilDiv(maxTentative, FLOORS_A_FULL_WINDOW);
    this.loop = loop;
    this.routes = routes;
    this.courier = courier;
    this.client = client;
  }

  long client() {
    return client;
  }

  int tentative() {
    return tentative;
  }

  boolean issued(CallId id) {
    return !id.named() && id.client() == client;
  }

  /**
   * Numbers an update, which the caller must open. Null if {@code maxSpan} have been numbered since
   * the actor's oldest open one.
   */
  @Nullable PendingCall number(
      ActorId actor,
      Request request,
      SendOrder.@Nullable Place place,
      int maxSpan,
      Consumer<Answer> listener) {
    Lane pipeline = lanes.get(actor);
    if (pipeline == null) {
      long remembered = nextNumbers.removeLong(actor);
      pipeline = new Lane(actor, remembered != 0 ? remembered : highestIssued + 1);
      lanes.put(actor, pipeline);
    } else if (pipeline.window.span() >= maxSpan) {
      return null;
    }
    long number = pipeline.window.next();
    highestIssued = Math.max(highestIssued, number);
    Update update = new Update(pipeline, request, CallId.numbered(client, number), listener);
    update.place = place;
    pipeline.window.add(update);
    if (request.method().kind() == ActorMethod.Kind.TASK
        && request.method().type().instances() == Instances.MULTI) {
      pipeline.tasks.add(number);
    }
    return update;
  }

  /**
   * Gives the number of a pooled update that is {@linkplain PendingCall#isHeldAfter held} to a
   * repeat of it.
   */
  PendingCall resume(
      PendingCall held, Request request, SendOrder.Place place, Consumer<Answer> listener) {
    Lane pipeline = ((Update) held).pipeline;
    Update update = new Update(pipeline, request, held.id, listener);
    update.place = place;
    update.calledBefore = true;
    pipeline.window.replace(held.id.sequence(), update);
    return update;
  }

  /** Lets the floor pass such an update, since no repeat has come. */
  void release(PendingCall held) {
    ((Update) held).pipeline.giveUp(held.id.sequence());
  }

  void receive(CallMessage.Verdict verdict) {
    Lane pipeline = lanes.get(verdict.actor());
    if (pipeline != null) {
      pipeline.decide(verdict.id().sequence(), verdict.answer());
    }
  }

  /** A backlog's verdicts come faster than listeners take them, so they take turns with calls. */
  void receive(CallMessage.Verdicts verdicts) {
    if (unread.isEmpty() && verdicts.run().count() <= FEW_VERDICTS) {
      read(verdicts);
      return;
    }
    if (unread.isEmpty()) {
      loop.schedule(0, this::readSlice);
    }
    unread.add(verdicts);
  }

  /** Gives every tentative update this answer in place of its verdict. */
  void abandonAll(Answer answer) {
    while (!unread.isEmpty()) {
      read(unread.remove());
    }
    abandoned = true;
    for (Lane pipeline : new ArrayList<>(tracked)) {
      for (long number = pipeline.window.first(); number <= pipeline.highestTentative; number++) {
        pipeline.decide(number, answer);
      }
    }
  }

  void routesChanged() {
    for (Lane pipeline : tracked) {
      pipeline.followRegion();
      if (pipeline.tentative > 0
          && !Objects.equals(routes.owner(pipeline.actor.shard()), pipeline.host)) {
        pipeline.track(QUIET_MS);
      }
    }
  }

  void disconnected(Address address) {
    for (Lane pipeline : tracked) {
      if (address.equals(pipeline.host)) {
        pipeline.trackAtMs = Long.MIN_VALUE;
      }
    }
  }

  private void readSlice() {
    for (int count = 0; count < VERDICTS_A_SLICE && !unread.isEmpty(); ) {
      CallMessage.Verdicts next = unread.remove();
      count += next.run().count();
      read(next);
    }
    if (!unread.isEmpty()) {
      loop.schedule(0, this::readSlice);
    }
  }

  private void read(CallMessage.Verdicts verdicts) {
    Lane pipeline = lanes.get(verdicts.actor());
    if (pipeline != null && verdicts.run().end() > pipeline.window.first()) {
      verdicts.run().forEach((id, verdict) -> pipeline.decide(id.sequence(), verdict));
    }
  }

  private void sweep() {
    long nowMs = loop.millis();
    tracked.removeIf(pipeline -> pipeline.tentative == 0);
    for (Lane pipeline : tracked) {
      if (nowMs >= pipeline.trackAtMs) {
        if (pipeline.quietMs > QUIET_MS) {
          routes.doubt(pipeline.actor.shard());
        }
        pipeline.track(Math.clamp(pipeline.quietMs * 2, QUIET_MS, MAX_QUIET_MS));
      }
    }
    if (!tracked.isEmpty()) {
      loop.scheduleMs(SWEEP_MS, this::sweep);
    }
  }

  /**
   * One actor's open updates. A slot holds an update until it is tentative, then just its listener.
   */
  private final class Lane implements UpkeepPacer.Asker {
    final ActorId actor;
    final SequenceRing<Consumer<Answer>> window;

    /** A shared actor's tasks have a floor of their own, which no tentative update holds down. */
    final TreeSet<Long> tasks = new TreeSet<>();

    /** Numbers in the window that were refused or left in doubt. A copy would call them lost. */
    LongSortedSet givenUp = LongSortedSets.EMPTY_SET;

    int tentative;
    long highestTentative;

    /** The region that accepted the tentative updates, and the method of one of them. */
    int region;

    int method;

    /** No update below this number is still being retried. */
    long retriedFrom;

    /** The host that was last asked for verdicts, and up to which number. */
    @Nullable Address host;

    final IssueTimes issued = new IssueTimes();
    long trackedTo;
    int verdictsSinceFloor;
    long quietMs;
    long trackAtMs;

    Lane(ActorId actor, long first) {
      this.actor = actor;
      this.window = new SequenceRing<>(first);
      this.region = routes.region();
    }

    /** No other region knows these numbers, so they are asked after by their receipts. */
    void followRegion() {
      if (region == routes.region()) {
        return;
      }
      for (long number = window.first(); tentative > 0 && number <= highestTentative; number++) {
        Consumer<Answer> slot = window.get(number);
        if (slot != null && !(slot instanceof Update)) {
          tentative--;
          NumberedUpdates.this.tentative--;
          close(number);
          CallId id = CallId.numbered(client, number);
          watched.takeOver(new UpdateReceipt(region, actor, method, id, issued.of(number)), slot);
        }
      }
      region = routes.region();
    }

    void await(Update update, UpdateReceipt receipt) {
      long number = update.id.sequence();
      followRegion();
      if (receipt.region() != region) {
        close(number);
        watched.takeOver(receipt, update.listener);
        return;
      }
      method = receipt.method();
      if (tentative == 0) {
        issued.clear();
      }
      issued.forgetBelow(window.first());
      issued.add(number, receipt.issuedAtS());
      window.replace(number, update.listener);
      highestTentative = Math.max(highestTentative, number);
      NumberedUpdates.this.tentative++;
      if (tentative++ == 0) {
        host = update.link == null ? null : update.link.address;
        expectProgressWithin(QUIET_MS);
        if (tracked.add(this) && tracked.size() == 1) {
          loop.scheduleMs(SWEEP_MS, NumberedUpdates.this::sweep);
        }
      }
    }

    void decide(long number, Answer verdict) {
      Consumer<Answer> slot = window.get(number);
      if (slot instanceof Update unanswered) {
        courier.finish(unanswered, verdict, 0);
      } else if (slot != null) {
        tentative--;
        NumberedUpdates.this.tentative--;
        if (number == window.first()) {
          expectProgressWithin(number < trackedTo ? CATCH_UP_QUIET_MS : QUIET_MS);
        }
        close(number);
        if (++verdictsSinceFloor == floorEveryVerdicts && !abandoned) {
          verdictsSinceFloor = 0;
          courier.post(
              actor.shard(), CallMessage.Track.ofFloor(region, actor, client, window.first()));
        }
        PendingCall.tell(slot, verdict);
      }
    }

    void giveUp(long number) {
      givenUp = givenUp.isEmpty() ? new LongAVLTreeSet() : givenUp;
      givenUp.add(number);
      close(number);
    }

    void close(long number) {
      window.remove(number);
      tasks.remove(number);
      while (!givenUp.isEmpty() && givenUp.firstLong() < window.first()) {
        givenUp.remove(givenUp.firstLong());
      }
      if (window.span() == 0) {
        lanes.remove(actor);
        if (highestTentative > 0) {
          nextNumbers.put(actor, window.next());
          if (nextNumbers.size() > REMEMBERED_ACTORS) {
            nextNumbers.removeFirstLong();
          }
        }
      }
    }

    void track(long thenQuietMs) {
      expectProgressWithin(thenQuietMs);
      courier.questions.submit(this);
    }

    @Override
    public boolean ask() {
      if (tentative == 0) {
        return false;
      }
      List<Long> retried = new ArrayList<>();
      long number = Math.max(retriedFrom, window.first());
      for (;
          number <= highestTentative && retried.size() <= CallMessage.Track.MOST_EXCEPTED;
          number++) {
        if (window.get(number) instanceof Update) {
          retried.add(number);
        }
      }
      retriedFrom = retried.isEmpty() ? number : retried.getFirst();
      givenUp.longStream().limit(CallMessage.Track.MOST_EXCEPTED + 1).forEach(retried::add);
      retried.sort(null);
      trackedTo = highestTentative;
      issued.forgetBelow(window.first());
      host =
          courier.post(
              actor.shard(),
              new CallMessage.Track(
                  region,
                  actor,
                  client,
                  window.first(),
                  trackedTo,
                  retried,
                  issued.earliest(),
                  issued.laterFrom()));
      return true;
    }

    private void expectProgressWithin(long ms) {
      quietMs = ms;
      trackAtMs = loop.millis() + ms;
    }
  }

  private static final class Update extends PendingCall implements Consumer<Answer> {
    private final Lane pipeline;

    Update(Lane pipeline, Request request, CallId id, Consumer<Answer> listener) {
      super(pipeline.actor, request, id, 0, listener);
      this.pipeline = pipeline;
    }

    @Override
    long floor() {
      if (pipeline.tasks.contains(id.sequence())) {
        return pipeline.tasks.first();
      }
      pipeline.verdictsSinceFloor = 0;
      return pipeline.window.first();
    }

    @Override
    void answered(Answer answer, long issuedAtS) {
      if (answer instanceof Answer.Tentative it) {
        UpdateReceipt receipt = receipt(issuedAtS);
        pipeline.await(this, receipt);
        accept(it.withReceipt(receipt));
      } else {
        Answer told = answer instanceof Answer.InDoubt it && isTask() ? withKey(it) : answer;
        if (answer instanceof Answer.Confirmed
            || !Caller.mayBeTentative(Objects.requireNonNull(request))) {
          pipeline.close(id.sequence());
        } else if (!isHeldAfter(answer)) {
          pipeline.giveUp(id.sequence());
        }
        accept(told);
      }
    }

    private Answer withKey(Answer.InDoubt doubt) {
      TaskKey key = new TaskKey(region, id.client(), id.sequence(), floor(), bornMs);
      return new Answer.InDoubt(doubt.reason(), key.textFor(Objects.requireNonNull(request)));
    }

    @Override
    public void accept(Answer answer) {
      tell(listener, answer);
    }
  }
}
