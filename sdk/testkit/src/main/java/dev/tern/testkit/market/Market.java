package dev.tern.testkit.market;

import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Topology;
import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.core.effects.DeadLetterOrder.Action;
import dev.tern.core.effects.LetterBatch;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SteppedClocks;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.market.Books.Fate;
import dev.tern.testkit.market.Books.Gift;
import dev.tern.testkit.market.Books.Plan;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Clients that have traders give, plan and close at random, and the audit that follows. */
public final class Market {
  public static final List<ActorType<?>> TYPES =
      List.of(
          SingleTraderType.INSTANCE,
          MultiTraderType.INSTANCE,
          MayflyType.INSTANCE,
          ArchiveType.INSTANCE);

  /** A key of a region that never joins. Gifts to it must come back. */
  private static final String NOWHERE = "~99~nobody";

  private static final int LONGEST_DELAY_MS = 8000;

  /** Enough for the last reminder, and then for a letter and both its fallbacks. */
  private static final long QUIET_MS = 15_000;

  /** Enough for a dead letter that is sent again. */
  private static final long RETRY_MS = 5000;

  private static final long PATIENCE_MS = 60_000;

  private final World world;
  private final SimCluster cluster;
  private final Supplier<List<SimClient>> clients;
  private final List<String> traders = new ArrayList<>();
  private final List<String> mayflies = new ArrayList<>();
  private final List<Gift> confirmedGifts = new ArrayList<>();

  /** The traders that some client has been told for certain are deleted. */
  private final Set<String> mourned = new LinkedHashSet<>();

  private final List<String> resurrected = new ArrayList<>();

  /** By true time, whatever the hosts' clocks say. A mayfly rejects a call only once deleted. */
  private final Map<String, Long> livesUntilMs = new LinkedHashMap<>();

  private final List<String> diedYoung = new ArrayList<>();
  private final double gapMs;
  private final double moveShare;
  private final double closeShare;
  private long lastTag;

  public Market(SimCluster cluster, Supplier<List<SimClient>> clients) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.clients = clients;
    this.gapMs = 20L << world.random().nextInt(4);
    this.moveShare = world.random().nextDouble(0.5);
    this.closeShare = world.random().nextDouble(0.08);
    for (int i = world.random().nextInt(2, 10); i > 0; i--) {
      openTrader();
    }
  }

  static boolean isMulti(String key) {
    return key.endsWith("-multi");
  }

  /** Keeps calling until the time is up. */
  public void runUntilMs(long endMs) {
    long gapNanos = (long) (world.random().nextExponential() * gapMs * World.MS);
    if (world.nanos() + gapNanos < endMs * World.MS) {
      world.after(
          gapNanos,
          () -> {
            if (!clients.get().isEmpty()) {
              step(pick(clients.get()));
            }
            runUntilMs(endMs);
          });
    }
  }

  /**
   * Leaves the traders alone for a while, so that only Tern can wake them, and then checks their
   * books.
   *
   * @param clocksStepped whether a reminder may have been set by a clock that was hours ahead
   */
  public void audit(boolean clocksStepped) {
    if (clocksStepped) {
      SteppedClocks.putAhead(cluster);
    }
    awaitAll(List.of(ArchiveRef.Requests.mend(Archive.KEY)));
    world.runForMs(QUIET_MS);
    orderListed(Action.RETRY);
    world.runForMs(RETRY_MS);
    // Only letters to nowhere are left, which carry no gold.
    orderListed(Action.DROP);
    long firedAtRest = cluster.count(HostStats.Event.REMINDER_FIRED);
    Map<String, Answer> answers = new LinkedHashMap<>();
    traders.forEach(key -> insist(books(key), answers));
    mayflies.forEach(key -> insist(MayflyRef.Requests.books(key), answers));
    insist(ArchiveRef.Requests.contents(Archive.KEY), answers);
    if (!world.runUntil(() -> answers.size() > traders.size() + mayflies.size(), PATIENCE_MS)) {
      throw new Violation("Progress", "only these traders could be read: " + answers.keySet());
    }
    // A call first runs its actor's overdue reminders, so the books cannot show a missing alarm.
    if (cluster.count(HostStats.Event.REMINDER_FIRED) > firedAtRest) {
      throw new Violation("RemindersFire", "a reminder came only once its actor was read");
    }
    Archive.Contents archive = ArchiveType.CONTENTS.decode(result(answers.remove(Archive.KEY)));
    Map<String, Books> living = new LinkedHashMap<>();
    Set<String> deleted = new LinkedHashSet<>();
    answers.forEach(
        (key, answer) -> {
          if (answer instanceof Answer.Rejected) {
            deleted.add(key);
          } else {
            living.put(key, SingleTraderType.BOOKS.decode(result(answer)));
          }
        });
    if (!resurrected.isEmpty()) {
      throw new Violation("DeletedStaysDeleted", resurrected + " answered after being deleted");
    }
    if (!diedYoung.isEmpty()) {
      throw new Violation("RemindersFire", diedYoung + " expired before their time");
    }
    new MarketInvariants(living, deleted, archive, confirmedGifts).check();
  }

  private void step(SimClient client) {
    String key = pick(traders);
    double draw = world.random().nextDouble();
    if (draw < closeShare) {
      close(client, key);
    } else if (draw < closeShare + 0.02) {
      // If the client's region has only just joined, others may not have heard of it.
      traders.add(client.caller().mintKey() + (world.chance(0.3) ? "-multi" : ""));
    } else if (draw < 0.55) {
      String to = world.chance(0.03) ? NOWHERE : pick(traders);
      for (int i = world.chance(0.2) ? world.random().nextInt(2, 8) : 1; i > 0; i--) {
        give(client, key, to);
      }
    } else if (draw < 0.8) {
      plan(client, key);
    } else if (draw < 0.85) {
      String name = planName();
      call(
          client,
          isMulti(key)
              ? MultiTraderRef.Requests.cancel(key, name)
              : SingleTraderRef.Requests.cancel(key, name),
          _ -> {});
    } else if (draw < 0.88) {
      pick(client.region().nodes()).call(order(Action.RETRY, key), _ -> {});
    } else if (draw < 0.95) {
      call(client, books(key), _ -> {});
    } else {
      if (mayflies.isEmpty() || world.chance(0.3)) {
        mayflies.add(client.caller().mintKey());
      }
      String mayfly = pick(mayflies);
      long untilMs = world.millis() + MayflyType.INSTANCE.expiryMs();
      call(
          client,
          MayflyRef.Requests.touch(mayfly),
          _ -> livesUntilMs.merge(mayfly, untilMs, Math::max));
    }
  }

  private void give(SimClient client, String from, String to) {
    Fate fate = world.chance(0.7) ? Fate.WELCOME : pick(List.of(Fate.values()));
    Gift gift = new Gift(++lastTag, from, to, world.random().nextInt(1, 100), fate);
    call(
        client,
        isMulti(from)
            ? MultiTraderRef.Requests.give(from, gift)
            : SingleTraderRef.Requests.give(from, gift),
        _ -> confirmedGifts.add(gift));
  }

  private void plan(SimClient client, String key) {
    Plan plan = new Plan(++lastTag, planName(), delayMs(), world.chance(0.7));
    call(
        client,
        isMulti(key)
            ? MultiTraderRef.Requests.plan(key, plan)
            : SingleTraderRef.Requests.plan(key, plan),
        _ -> {});
  }

  private void close(SimClient client, String key) {
    long delayMs = world.random().nextBoolean() ? 0 : delayMs();
    call(
        client,
        isMulti(key)
            ? MultiTraderRef.Requests.close(key, delayMs)
            : SingleTraderRef.Requests.close(key, delayMs),
        _ -> {
          if (delayMs == 0) {
            mourned.add(key);
          }
        });
    openTrader();
  }

  private void call(SimClient client, Request request, Consumer<Answer> onConfirmed) {
    String key = request.key();
    boolean knownDeleted = mourned.contains(key);
    client
        .caller()
        .call(
            !isMulti(key) && world.chance(moveShare) ? request.withMoveHere() : request,
            answer -> {
              if (answer instanceof Answer.Confirmed) {
                onConfirmed.accept(answer);
                if (knownDeleted) {
                  resurrected.add(key);
                }
              } else if (answer instanceof Answer.Rejected
                  && world.millis() < livesUntilMs.getOrDefault(key, Long.MIN_VALUE)) {
                diedYoung.add(key);
              }
            });
  }

  private static Request order(Action action, String key) {
    return new DeadLetterOrder(action, 0, Long.MAX_VALUE)
        .toRequest(isMulti(key) ? MultiTraderType.INSTANCE : SingleTraderType.INSTANCE, key);
  }

  /** An order wakes its trader, so only those that Tern lists as having dead letters get one. */
  private void orderListed(Action action) {
    awaitAll(
        cluster.nodes().stream()
            .flatMap(node -> node.deadLetterSenders().stream())
            .map(sender -> sender.substring(sender.indexOf('/') + 1))
            .filter(traders::contains)
            .distinct()
            .map(key -> order(action, key))
            .toList());
  }

  private void awaitAll(List<Request> requests) {
    Map<String, Answer> answers = new LinkedHashMap<>();
    requests.forEach(request -> insist(request, answers));
    if (!world.runUntil(() -> answers.size() == requests.size(), PATIENCE_MS)) {
      throw new Violation("Progress", "only these answered an operator: " + answers.keySet());
    }
  }

  private void insist(Request read, Map<String, Answer> answers) {
    SimClient client = pick(clients.get());
    BiConsumer<Request, Consumer<Answer>> caller =
        read.method() instanceof LetterBatch.Method
            ? pick(
                    cluster.nodes().stream()
                        .filter(it -> it.ready() && it.region().is(Topology.Standing.ACTIVE))
                        .toList())
                ::call
            : client.caller()::call;
    caller.accept(
        read,
        answer -> {
          if (answer instanceof Answer.Confirmed || answer instanceof Answer.Rejected) {
            answers.put(read.key(), answer);
          } else {
            world.after(100 * World.MS, () -> insist(read, answers));
          }
        });
  }

  private static Request books(String key) {
    return isMulti(key)
        ? MultiTraderRef.Requests.books(key).withView(View.LATEST)
        : SingleTraderRef.Requests.books(key);
  }

  private static byte[] result(Answer answer) {
    return Objects.requireNonNull(((Answer.Confirmed) answer).result());
  }

  private void openTrader() {
    traders.add("t" + ++lastTag + (world.chance(0.3) ? "-multi" : ""));
  }

  private String planName() {
    return "plan-" + world.random().nextInt(4);
  }

  private long delayMs() {
    return (long) Math.pow(LONGEST_DELAY_MS, world.random().nextDouble(0.3, 1));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }
}
