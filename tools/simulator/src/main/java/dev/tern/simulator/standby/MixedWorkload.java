package dev.tern.simulator.standby;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.NumberedKey;
import dev.tern.core.Pooling;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.trades.Merchant;
import dev.tern.testkit.trades.MerchantRef;
import dev.tern.testkit.trades.MerchantType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Trades with their letters, moves, and shared updates under numbered keys, from every region. */
final class MixedWorkload {
  static final Catalog TYPES = new Catalog(List.of(MerchantType.INSTANCE, MultiProbeType.INSTANCE));

  private static final int MERCHANTS = 16;
  private static final int LOBBIES = 3;

  private record Keyed(String region, Request request, long tag) {}

  private final StandbyCluster sites;
  private final World world;
  private final Map<Long, Set<String>> deals = new TreeMap<>();
  private final List<Keyed> keyed = new ArrayList<>();
  private boolean running;

  MixedWorkload(StandbyCluster sites) {
    this.sites = sites;
    this.world = sites.world;
    tick();
  }

  void run(boolean on) {
    running = on;
  }

  private void tick() {
    if (running) {
      SimRegion region = sites.any(sites.sites());
      switch (world.random().nextInt(8)) {
        case 0 -> send(region, MerchantRef.Requests.dealAlone(anyMerchant(), 0).withMoveHere());
        case 1 -> post(region);
        default -> trade(region);
      }
    }
    world.after(world.random().nextLong(1, 300) * World.MS, this::tick);
  }

  /** No gold passes, so no part fails when a restore runs it again. */
  private void trade(SimRegion region) {
    List<String> parties =
        List.of(anyMerchant(), anyMerchant(), anyMerchant()).stream()
            .limit(world.random().nextInt(2, 4))
            .distinct()
            .toList();
    long deal = deals.size() + 1L;
    deals.put(deal, new TreeSet<>(parties));
    List<Merchant.Leg> legs = parties.stream().map(it -> new Merchant.Leg(it, 0, 0)).toList();
    send(region, MerchantRef.Requests.deal(parties.getFirst(), deal, legs));
  }

  private void post(SimRegion region) {
    long tag = keyed.size() + 1L;
    SimClient gateway = StandbyCluster.clientOf(region);
    // One key in four is an older client's, which names no page.
    Pooling.Page page = tag % 4 == 0 ? null : gateway.keyOfPlayer(0, tag).page();
    NumberedKey key =
        new NumberedKey(region.entry().orElseThrow().id(), 0x9f3c0a17b2d4e688L, tag, 1, page);
    Request request =
        MultiProbeRef.Requests.append("lobby-" + world.random().nextInt(LOBBIES), tag, 0)
            .withIdempotencyKey(key.text());
    keyed.add(new Keyed(region.name(), request, tag));
    gateway.callFresh(request, gateway.caller().newStream(), _ -> {});
  }

  private String anyMerchant() {
    return "m" + world.random().nextInt(MERCHANTS);
  }

  /** Returns the deals that a cluster has. Each must be whole, and none of its letters repeated. */
  Set<Long> auditTrades(StandbyCluster in) {
    Map<Long, Set<String>> found = new TreeMap<>();
    for (int i = 0; i < MERCHANTS; i++) {
      for (long deal : holdings(in, "m" + i).deals()) {
        require(
            deal == 0 || found.computeIfAbsent(deal, _ -> new TreeSet<>()).add("m" + i),
            "m" + i + " has two parts of deal " + deal);
      }
    }
    List<Long> attested = holdings(in, Merchant.NOTARY).attested();
    found.forEach(
        (deal, parties) -> {
          require(
              parties.equals(deals.get(deal)),
              "only " + parties + " have deal " + deal + " of " + deals.get(deal));
          require(
              Collections.frequency(attested, deal) <= parties.size(),
              "a letter of deal " + deal + " had two turns");
        });
    return found.keySet();
  }

  /** A repeat may be confirmed only if its actor has the update, and has it once. */
  void auditKeys() {
    List<List<Answer>> repeats = new ArrayList<>();
    for (Keyed it : keyed) {
      SimRegion region =
          sites.sites().stream()
              .filter(site -> site.name().equals(it.region()))
              .findAny()
              .orElseGet(() -> sites.any(sites.sites()));
      repeats.add(send(region, it.request()));
    }
    world.runForMs(5000);
    Map<String, List<Long>> logs = new HashMap<>();
    for (int i = 0; i < keyed.size(); i++) {
      Keyed it = keyed.get(i);
      int times =
          Collections.frequency(logs.computeIfAbsent(it.request().key(), this::logOf), it.tag());
      boolean confirmed = repeats.get(i).stream().anyMatch(Answer.Confirmed.class::isInstance);
      require(
          times == 1 || (times == 0 && !confirmed),
          "update "
              + it.tag()
              + " is there "
              + times
              + " times, and its repeat got "
              + repeats.get(i));
    }
  }

  private List<Long> logOf(String lobby) {
    return MultiProbeType.LOOK
        .decode(read(sites, MultiProbeRef.Requests.look(lobby).withView(View.LATEST)))
        .log();
  }

  private static Merchant.Holdings holdings(StandbyCluster in, String merchant) {
    return MerchantType.HOLDINGS.decode(read(in, MerchantRef.Requests.holdings(merchant)));
  }

  static byte[] read(StandbyCluster in, Request query) {
    List<Answer> answers = List.of();
    for (int tries = 0; tries < 20; tries++) {
      List<Answer> awaited = send(in.any(in.sites()), query);
      in.await(() -> !awaited.isEmpty(), "an answer");
      if (awaited.getFirst() instanceof Answer.Confirmed it) {
        return Objects.requireNonNull(it.result());
      }
      answers = awaited;
      in.world.runForMs(1000);
    }
    throw new Violation("Progress", query.key() + " cannot be read: " + answers);
  }

  private static List<Answer> send(SimRegion region, Request request) {

    List<Answer> answers = new ArrayList<>();
    StandbyCluster.clientOf(region).caller().call(request, answers::add);
    return answers;
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation("RestoredWhole", otherwise);
    }
  }
}
