package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.cluster.Routes;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Updates of multi-instance actors whose ids are not this caller's own numbers. They form no range,
 * so each one whose verdict is overdue is asked after by its receipt.
 */
final class WatchedUpdates {
  private static final long SWEEP_MS = 50;
  private static final long QUIET_MS = 1000;
  private static final long MAX_QUIET_MS = 4000;

  /** What the listener hears of a tentative update. */
  enum Interest {
    /** The tentative answer, and then the verdict, however long it takes. */
    BOTH,
    /** One answer: the verdict, or at the deadline the tentative answer. */
    VERDICT_BY_DEADLINE,
    /** One answer, the first. */
    FIRST;

    static Interest once(boolean awaitVerdict) {
      return awaitVerdict ? VERDICT_BY_DEADLINE : FIRST;
    }
  }

  private record Key(ActorId actor, CallId id) {}

  private final Loop loop;
  private final Routes routes;
  private final RequestTracker courier;
  private final Queue<Watch> byDeadline =
      new PriorityQueue<>(Comparator.comparingLong(it -> it.untilMs));
  private final long deadlineMs;

  /** Calls that repeat an idempotency key share an entry. */
  private final Map<Key, List<Watch>> watches = new LinkedHashMap<>();

  private int count;
  private boolean sweeping;

  WatchedUpdates(Loop loop, Routes routes, RequestTracker courier, long deadlineMs) {
    this.loop = loop;
    this.routes = routes;
    this.courier = courier;
    this.deadlineMs = deadlineMs;
  }

  int count() {
    return count;
  }

  /** A call whose verdict is awaited from here on. The caller must open it. */
  PendingCall watching(
      ActorId actor,
      Request request,
      CallId id,
      long floor,
      SendOrder.@Nullable Place place,
      Interest interest,
      Consumer<Answer> listener) {
    Watch watch = add(new Key(actor, id), request.method().id(), interest, listener);
    PendingCall submission =
        new PendingCall(actor, request, id, floor, listener) {
          @Override
          void answered(Answer answer, long issuedAtS) {
            watch.submission = null;
            if (answer instanceof Answer.Tentative && watch.early != null && !watch.contested) {
              watch.end(watch.early);
            } else if (answer instanceof Answer.Tentative it) {
              watch.host = link == null ? null : link.address;
              watch.accepted(it, receipt(issuedAtS), openedMs);
            } else {
              watch.end(answer);
            }
          }
        };
    submission.place = place;
    watch.submission = submission;
    return submission;
  }

  /** Awaits the verdict of an update that an inquiry has just found tentative. */
  void follow(UpdateReceipt receipt, Answer.Tentative standing, Consumer<Answer> listener) {
    Watch watch =
        add(new Key(receipt.actor(), receipt.id()), receipt.method(), Interest.BOTH, listener);
    watch.host = routes.owner(receipt.actor().shard());
    watch.accepted(standing, receipt, loop.millis());
  }

  /** Takes over an update whose listener has had its tentative answer, and asks after it soon. */
  void takeOver(UpdateReceipt receipt, Consumer<Answer> listener) {
    Watch watch =
        add(new Key(receipt.actor(), receipt.id()), receipt.method(), Interest.BOTH, listener);
    watch.receipt = receipt;
    watch.inquireAtMs = Long.MIN_VALUE;
    startSweeping();
  }

  /**
   * A pushed verdict names no method, so it is a call's own only once the copy has accepted that
   * call, and only if no call of another method has had its key meanwhile.
   */
  void receive(CallMessage.Verdict verdict) {
    for (Watch watch :
        List.copyOf(watches.getOrDefault(new Key(verdict.actor(), verdict.id()), List.of()))) {
      if (watch.submission != null) {
        watch.early = verdict.answer();
      } else if (watch.contested) {
        watch.inquireAtMs = Long.MIN_VALUE;
      } else {
        watch.end(verdict.answer());
      }
    }
  }

  /** Gives every tentative update this answer in place of its verdict. */
  void abandonAll(Answer answer) {
    all().forEach(watch -> watch.end(answer));
  }

  void routesChanged() {
    for (Watch watch : all()) {
      if (!Objects.equals(routes.owner(watch.key.actor().shard()), watch.host)) {
        watch.inquireAtMs = Long.MIN_VALUE;
      }
    }
  }

  void disconnected(Address address) {
    for (Watch watch : all()) {
      if (address.equals(watch.host)) {
        watch.inquireAtMs = Long.MIN_VALUE;
      }
    }
  }

  /** See {@link Caller#stopAwaitingVerdicts}. */
  void stopAwaitingVerdicts(long madeByMs) {
    while (byDeadline.peek() instanceof Watch oldest
        && (oldest.ended || oldest.untilMs - deadlineMs <= madeByMs)) {
      byDeadline.remove().end(Objects.requireNonNull(oldest.tentative));
    }
  }

  private Watch add(Key key, int method, Interest interest, Consumer<Answer> listener) {
    Watch watch = new Watch(key, method, interest, listener);
    List<Watch> same = watches.computeIfAbsent(key, _ -> new ArrayList<>(1));
    if (!same.isEmpty() && (same.getLast().method != method || same.getLast().contested)) {
      watch.contested = true;
      same.forEach(other -> other.contested = true);
    }
    same.add(watch);
    count++;
    return watch;
  }

  private List<Watch> all() {
    List<Watch> all = new ArrayList<>(count);
    watches.values().forEach(all::addAll);
    return all;
  }

  private void startSweeping() {
    if (!sweeping) {
      sweeping = true;
      loop.scheduleMs(SWEEP_MS, this::sweep);
    }
  }

  private void sweep() {
    long nowMs = loop.millis();
    stopAwaitingVerdicts(nowMs - deadlineMs);
    for (Watch watch : all()) {
      watch.look(nowMs);
    }
    sweeping = count > 0;
    if (sweeping) {
      loop.scheduleMs(SWEEP_MS, this::sweep);
    }
  }

  private final class Watch implements UpkeepPacer.Asker {
    final Key key;
    final int method;
    final Interest interest;
    final Consumer<Answer> listener;
    @Nullable PendingCall submission;
    Answer.@Nullable Tentative tentative;
    @Nullable UpdateReceipt receipt;
    @Nullable Address host;
    long untilMs = Long.MAX_VALUE;
    long quietMs = QUIET_MS;
    long inquireAtMs;
    boolean inquiring;
    boolean ended;

    /** A verdict that was pushed before the call had its first answer. */
    @Nullable Answer early;

    /** Whether its key was also used for another method. Only an inquiry can then be trusted. */
    boolean contested;

    Watch(Key key, int method, Interest interest, Consumer<Answer> listener) {
      this.key = key;
      this.method = method;
      this.interest = interest;
      this.listener = listener;
    }

    void accepted(Answer.Tentative answer, UpdateReceipt issued, long openedMs) {
      Answer.Tentative withReceipt = answer.withReceipt(issued);
      tentative = withReceipt;
      receipt = issued;
      inquireAtMs = loop.millis() + quietMs;
      if (interest != Interest.FIRST) {
        startSweeping();
      }
      switch (interest) {
        case BOTH -> PendingCall.tell(listener, withReceipt);
        case VERDICT_BY_DEADLINE -> {
          untilMs = openedMs + deadlineMs;
          byDeadline.add(this);
        }
        case FIRST -> end(withReceipt);
      }
    }

    void look(long nowMs) {
      if (ended || receipt == null) {
        return;
      }
      if (nowMs >= inquireAtMs && !inquiring && !courier.full()) {
        courier.questions.submit(this);
      }
    }

    @Override
    public boolean ask() {
      if (ended || receipt == null || courier.full()) {
        return false;
      }
      inquiring = true;
      host = routes.owner(key.actor().shard());
      quietMs = Math.min(MAX_QUIET_MS, quietMs * 2);
      inquireAtMs = loop.millis() + quietMs;
      courier.open(new PendingReceiptLookup(receipt, this::heard));
      return true;
    }

    private void heard(Answer answer) {
      inquiring = false;
      switch (answer) {
        case Answer.Confirmed _, Answer.Rejected _ -> end(answer);
        case Answer.Invalid it
            when it.flaw() == Answer.Flaw.UNAUTHENTICATED -> {} // It may be renewed.
        case Answer.Invalid it -> end(new Answer.InDoubt(it.reason()));
        case Answer.Tentative _, Answer.Refused _, Answer.InDoubt _ -> {}
      }
    }

    void end(Answer answer) {
      if (!ended) {
        ended = true;
        count--;
        watches.computeIfPresent(
            key, (_, same) -> same.remove(this) && same.isEmpty() ? null : same);
        PendingCall.tell(listener, answer);
      }
    }
  }
}
