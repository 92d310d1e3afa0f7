package dev.tern.testkit.economy;

import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.WatchCursor;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.economy.EconomyRecord.AtRisk;
import dev.tern.testkit.economy.EconomyRecord.LostTail;
import dev.tern.testkit.economy.EconomyRecord.Told;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Clients that give, pay, trade, buy, post, move and watch while regions are destroyed. Gold is
 * conserved whatever is lost, and only what is ordinary and recent may be.
 */
public final class EconomyWorkload {
  public static final List<ActorType<?>> TYPES =
      List.of(
          CoinJarType.INSTANCE,
          NoticeBoardType.INSTANCE,
          StrongboxType.INSTANCE,
          LandRegistryType.INSTANCE,
          ScorecardType.INSTANCE,
          SharedScorecardType.INSTANCE);

  /** A task whose caller has gone may pause for 30 s, more than once. */
  private static final long PATIENCE_MS = 150_000;

  private static final List<String> BOARDS = List.of("board0", "board1", "board2");
  private static final List<String> BOXES = List.of("box0", "box1");
  private static final String REGISTRY = "registry";

  private final World world;
  private final List<SimClient> clients = new ArrayList<>();
  private final List<Watcher> watchers = new ArrayList<>();
  private final EconomyRecord record = new EconomyRecord();
  private final List<String> purses;
  private final List<Request> queries = new ArrayList<>();
  private final double gapMs;
  private final double moveShare;
  private boolean running;

  public EconomyWorkload(World world) {
    this.world = world;
    this.purses =
        IntStream.range(0, 6 << world.random().nextInt(3)).mapToObj(i -> "purse" + i).toList();
    this.gapMs = 15L << world.random().nextInt(3);
    this.moveShare = world.random().nextDouble(0.5);
    purses.forEach(it -> queries.add(CoinJarRef.Requests.tags(it)));
    BOXES.forEach(it -> queries.add(StrongboxRef.Requests.tags(it)));
    BOARDS.forEach(it -> queries.add(NoticeBoardRef.Requests.tags(it)));
    queries.add(LandRegistryRef.Requests.tags(REGISTRY));
  }

  /** Has a client take part for as long as it lives. */
  public void add(SimClient client) {
    clients.add(client);
    for (int i = 0; i < 3; i++) {
      watchers.add(new Watcher(client, pick(queries).withView(View.CONFIRMED)));
      watchers.getLast().start();
    }
  }

  public void start() {
    running = true;
    step();
  }

  /** Says that a region is about to be lost, with what it has confirmed since a time. */
  public void mayLose(String region, long fromMs) {
    record.losses.add(new LostTail(region, fromMs));
  }

  /** Says that its successor may serve from now on. */
  public void promoted(String region) {
    record.losses.stream()
        .filter(it -> it.region.equals(region))
        .forEach(it -> it.promotedMs = Math.min(it.promotedMs, world.millis()));
  }

  public void oldSitesStopped() {
    record.losses.forEach(it -> it.stoppedMs = Math.min(it.stoppedMs, world.millis()));
  }

  /** Stops calling, and checks the books once all that was on its way has arrived. */
  public void audit() {
    running = false;
    long untilMs = world.millis() + PATIENCE_MS;
    for (long pauseMs = 1000; ; pauseMs *= 2) {
      world.runForMs(pauseMs);
      try {
        Map<String, List<Integer>> held = readEverywhere();
        watchers.forEach(it -> it.requireShows(held));
        if (record.check(held) > 0) {
          world.count("economy: a confirmed update went with its region");
        }
        return;
      } catch (Violation e) {
        if (world.millis() > untilMs) {
          throw e;
        }
      }
    }
  }

  private void step() {
    if (!running) {
      return;
    }
    world.after((long) (world.random().nextExponential() * gapMs * World.MS), this::step);
    SimClient client = pick(live());
    int tag = record.nextTag();
    String purse = pick(purses);
    String other = pick(purses.stream().filter(it -> !it.equals(purse)).toList());
    switch (world.random().nextInt(14)) {
      case 0 -> update(client, CoinJarRef.Requests.note(purse, tag), AtRisk.OF_ANY_REGION);
      case 1 -> update(client, CoinJarRef.Requests.buy(purse, tag), AtRisk.OF_NONE);
      case 2 -> update(client, StrongboxRef.Requests.note(pick(BOXES), tag), AtRisk.OF_NONE);
      case 3 -> update(client, LandRegistryRef.Requests.note(REGISTRY, tag), AtRisk.OF_NONE);
      case 4 ->
          update(client, NoticeBoardRef.Requests.note(pick(BOARDS), tag), AtRisk.OF_OWN_REGION);
      case 5, 6 -> transfer(client, CoinJarRef.Requests.give(purse, tag, other));
      case 7 -> transfer(client, CoinJarRef.Requests.pledge(purse, tag, other, tag % 2 * 11));
      case 8 -> transfer(client, CoinJarRef.Requests.pay(pick(purses), tag, purse, other));
      case 9 -> transfer(client, CoinJarRef.Requests.trade(purse, tag, other));
      case 10 -> transfer(client, CoinJarRef.Requests.donate(purse, tag, pick(BOARDS)));
      default -> read(client);
    }
  }

  private void transfer(SimClient client, Request request) {
    submit(client, request, true, AtRisk.OF_ANY_REGION);
  }

  private void update(SimClient client, Request request, AtRisk risk) {
    submit(client, request, false, risk);
  }

  private void submit(SimClient client, Request request, boolean transfer, AtRisk risk) {
    int tag = record.nextTag();
    record.made(request.key() + "." + request.method().name(), transfer);
    boolean keyed = world.chance(0.5);
    attempt(
        client, keyed ? request.withIdempotencyKey("k" + tag) : request, tag, risk, keyed ? 3 : 0);
  }

  private void attempt(SimClient client, Request request, int tag, AtRisk risk, int retries) {
    long sentMs = world.millis();
    world.trace(
        () ->
            "ECONOMY %s sends tag %d: %s.%s"
                .formatted(client.process(), tag, request.key(), request.method().name()));
    client
        .caller()
        .call(
            request,
            answer -> {
              world.trace(() -> "ECONOMY tag " + tag + " is answered " + answer);
              boolean applied = answer instanceof Answer.Confirmed;
              if (applied || answer instanceof Answer.Rejected) {
                record.ended(
                    tag, applied, told(client, sentMs, applied ? risk : AtRisk.OF_ANY_REGION));
                world.count(
                    "economy: "
                        + request.method().type().name()
                        + "."
                        + request.method().name()
                        + (applied ? " confirmed" : " rejected"));
              } else if (retries > 0 && !(answer instanceof Answer.Tentative)) {
                attempt(client, request, tag, risk, retries - 1);
              }
            });
  }

  private void read(SimClient client) {
    Request query = pick(queries);
    boolean marked = query.method().survivesRegion();
    boolean shared = BOARDS.contains(query.key()) || query.key().equals(REGISTRY);
    Request asked = query.withView(world.chance(0.5) ? View.CONFIRMED : View.LATEST);
    AtRisk ofShared = asked.view() == View.LATEST ? AtRisk.OF_OWN_REGION : AtRisk.OF_OWN_COPY;
    AtRisk ordinary = shared ? ofShared : AtRisk.OF_ANY_REGION;
    AtRisk risk = marked ? AtRisk.OF_NONE : ordinary;
    long sentMs = world.millis();
    client
        .caller()
        .call(
            !shared && world.chance(moveShare) ? asked.withMoveHere() : asked,
            answer -> {
              if (tagsIn(answer) instanceof List<Integer> tags) {
                record.saw(query.key(), tags, told(client, sentMs, risk));
              }
            });
  }

  /** A fork would show as two regions that disagree. */
  private Map<String, List<Integer>> readEverywhere() {
    Map<String, List<Integer>> held = new LinkedHashMap<>();
    Map<String, Answer> unread = new LinkedHashMap<>();
    Set<String> unsettled = new TreeSet<>();
    for (SimClient client : live()) {
      for (Request query : queries) {
        String name = query.key() + " through " + client.process();
        unread.put(name, new Answer.InDoubt("unanswered"));
        Consumer<Answer> take =
            answer -> {
              unread.put(name, answer);
              if (tagsIn(answer) instanceof List<Integer> tags) {
                unread.remove(name);
                if (!tags.equals(held.computeIfAbsent(query.key(), _ -> tags))) {
                  unsettled.add(query.key());
                }
              }
            };
        client.caller().call(query.withView(View.LATEST), take);
      }
    }
    if (!world.runUntil(unread::isEmpty, 2000)) {
      throw new Violation("Progress", "nobody can read " + unread.entrySet().iterator().next());
    }
    if (!unsettled.isEmpty()) {
      throw new Violation("Progress", "the regions disagree on " + unsettled);
    }
    return held;
  }

  private Told told(SimClient client, long sentMs, AtRisk risk) {
    return new Told(client.region().name(), sentMs, world.millis(), risk);
  }

  private static @Nullable List<Integer> tagsIn(Answer answer) {
    return answer instanceof Answer.Confirmed it
        ? CoinJarType.TAGS.decode(Objects.requireNonNull(it.result()))
        : null;
  }

  private List<SimClient> live() {
    return clients.stream().filter(it -> it.process().alive()).toList();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  /** Starts a new watch when it is told that its actor has gone back, and on no other ending. */
  private final class Watcher {
    private final SimClient client;
    private final Request query;
    private Answer latest = new Answer.InDoubt("nothing yet");

    Watcher(SimClient client, Request query) {
      this.client = client;
      this.query = query;
    }

    void start() {
      var _ = client.caller().watch(query, this::take);
    }

    private void take(Answer answer) {
      latest = answer;
      if (answer.equals(WatchCursor.UNDONE) && !record.losses.isEmpty()) {
        world.count("economy: a watch was told to start again");
        start();
      }
    }

    void requireShows(Map<String, List<Integer>> held) {
      if (client.process().alive() && !Objects.equals(tagsIn(latest), held.get(query.key()))) {
        throw new Violation(
            "WatchesAdvance", client.process() + " last saw " + latest + " of " + query.key());
      }
    }
  }
}
