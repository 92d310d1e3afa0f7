package dev.tern.testkit.trades;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.trades.Merchant.Holdings;
import dev.tern.testkit.trades.Merchant.Leg;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Clients that trade, update, read and move a few merchants. Once anybody has been shown a deal, or
 * told that it is made, every later read of any of its merchants must show it.
 */
public final class TradeWorkload {
  /** A task whose caller has gone may pause for 30 s, more than once. */
  private static final long PATIENCE_MS = 150_000;

  private static final class Deal {
    final long number;
    final List<Leg> legs;
    final Request request;
    boolean made;
    boolean rejected;
    boolean answered;

    Deal(long number, List<Leg> legs, Request request) {
      this.number = number;
      this.legs = legs;
      this.request = request.withIdempotencyKey("deal-" + number);
    }

    Optional<Leg> legOf(String merchant) {
      return legs.stream().filter(it -> it.merchant().equals(merchant)).findFirst();
    }

    @Override
    public String toString() {
      return "deal " + number + " " + legs;
    }
  }

  private final World world;
  private final Supplier<List<SimClient>> clients;
  private final List<String> merchants;
  private final List<Deal> deals = new ArrayList<>();
  private final double gapMs;
  private final double moveShare;

  /** A listener must not throw, so the first violation waits here for the audit. */
  private @Nullable Violation violation;

  public TradeWorkload(World world, Supplier<List<SimClient>> clients) {
    this.world = world;
    this.clients = clients;
    this.merchants =
        IntStream.range(0, 2 << world.random().nextInt(4)).mapToObj(i -> "m" + i).toList();
    this.gapMs = 20L << world.random().nextInt(4);
    this.moveShare = world.random().nextBoolean() ? 0 : world.random().nextDouble(0.5);
  }

  /** Keeps calling until the time is up. */
  public void runUntilMs(long endMs) {
    long gapNanos = (long) (world.random().nextExponential() * gapMs * World.MS);
    if (world.nanos() + gapNanos < endMs * World.MS) {
      world.after(gapNanos, () -> step(endMs));
    }
  }

  /** Repeats each deal until it has an outcome, and then checks all the books. */
  public void audit() {
    deals.stream().filter(it -> !it.answered).forEach(it -> submit(it, Integer.MAX_VALUE));
    await(() -> deals.stream().allMatch(it -> it.answered), "every deal to have an outcome");
    Map<String, Holdings> books = new HashMap<>();
    merchants.forEach(it -> readUntil(it, _ -> true, books));
    List<Long> parts =
        deals.stream()
            .filter(it -> it.made && it.legs.size() > 1)
            .flatMap(it -> it.legs.stream().map(_ -> it.number))
            .toList();
    readUntil(Merchant.NOTARY, it -> it.attested().size() >= parts.size(), books);
    await(
        () -> books.size() > merchants.size(),
        "every merchant to be free, and its letters delivered");

    List<Long> attested = books.remove(Merchant.NOTARY).attested().stream().sorted().toList();
    require(
        attested.equals(parts),
        "TradesAreWhole",
        () -> "the parts " + parts + " sent the letters " + attested);
    require(
        books.values().stream().mapToLong(it -> it.gold() - Merchant.STARTING_GOLD).sum() == 0
            && books.values().stream().mapToLong(it -> it.gems() - Merchant.STARTING_GEMS).sum()
                == 0,
        "TradesConserve",
        books::toString);
    if (violation != null) {
      throw violation;
    }
  }

  private void step(long endMs) {
    runUntilMs(endMs);
    if (world.chance(0.55)) {
      read(pick(merchants), world.chance(moveShare), _ -> {});
      return;
    }
    List<String> parties = new ArrayList<>(merchants);
    Collections.shuffle(parties, world.random());
    int count = Math.min(parties.size(), pick(List.of(1, 2, 2, 2, 3, 5)));
    List<Leg> legs = new ArrayList<>();
    for (String party : parties.subList(1, count)) {
      legs.add(new Leg(party, world.random().nextInt(-40, 41), world.random().nextInt(-2, 3)));
    }
    legs.addFirst(
        new Leg(
            parties.getFirst(),
            -legs.stream().mapToLong(Leg::gold).sum(),
            -legs.stream().mapToLong(Leg::gems).sum()));
    String asker = world.chance(0.8) ? parties.getFirst() : pick(merchants);
    long number = deals.size();
    deals.add(
        new Deal(
            number,
            legs,
            count == 1
                ? MerchantRef.Requests.dealAlone(parties.getFirst(), number)
                : MerchantRef.Requests.deal(asker, number, legs)));
    submit(deals.getLast(), world.random().nextInt(3));
    if (world.chance(0.2)) {
      submit(deals.getLast(), 0);
    }
  }

  private void submit(Deal deal, int retries) {
    call(
        deal.request,
        answer -> {
          world.trace(() -> "TRADE " + deal + " is answered " + answer);
          if (answer instanceof Answer.Refused || answer instanceof Answer.InDoubt) {
            if (retries > 0) {
              world.after(100 * World.MS, () -> submit(deal, retries - 1));
            }
            return;
          }
          deal.answered = true;
          deal.rejected |= !(answer instanceof Answer.Confirmed);
          if (deal.made || !deal.rejected) {
            noteMade(deal);
          }
        });
  }

  /** The moment at which a deal first shows is the best at which to find a part missing. */
  private void noteMade(Deal deal) {
    require(!deal.rejected, "TradesAreWhole", () -> deal + " was rejected, and yet applied");
    if (!deal.made) {
      deal.made = true;
      deal.legs.forEach(it -> read(it.merchant(), false, _ -> {}));
    }
  }

  private void read(String merchant, boolean moves, Consumer<@Nullable Holdings> then) {
    List<Long> known =
        deals.stream()
            .filter(it -> it.made && it.legOf(merchant).isPresent())
            .map(it -> it.number)
            .toList();
    Request request = MerchantRef.Requests.holdings(merchant);
    call(
        moves ? request.withMoveHere() : request,
        answer -> {
          Holdings seen =
              answer instanceof Answer.Confirmed it
                  ? MerchantType.HOLDINGS.decode(Objects.requireNonNull(it.result()))
                  : null;
          if (seen != null) {
            check(merchant, seen, known);
          }
          then.accept(seen);
        });
  }

  private void check(String merchant, Holdings seen, List<Long> known) {
    Set<Long> shown = new HashSet<>(seen.deals());
    require(
        shown.containsAll(known),
        "TradesAreIsolated",
        () -> merchant + " showed " + seen + " after " + known + " were known");
    require(
        shown.size() == seen.deals().size(),
        "TradesAreWhole",
        () -> merchant + " took a part twice: " + seen);
    long gold = Merchant.STARTING_GOLD;
    long gems = Merchant.STARTING_GEMS;
    for (long number : seen.deals()) {
      Deal deal = deals.get((int) number);
      noteMade(deal);
      gold += deal.legOf(merchant).orElseThrow().gold();
      gems += deal.legOf(merchant).orElseThrow().gems();
    }
    require(
        gold == seen.gold() && gems == seen.gems() && gold >= 0 && gems >= 0,
        "TradesConserve",
        () -> "the deals of " + merchant + " do not come to " + seen);
  }

  private void readUntil(String merchant, Predicate<Holdings> enough, Map<String, Holdings> books) {
    read(
        merchant,
        false,
        seen -> {
          if (seen != null && enough.test(seen)) {
            books.put(merchant, seen);
          } else {
            world.after(200 * World.MS, () -> readUntil(merchant, enough, books));
          }
        });
  }

  private void call(Request request, Consumer<Answer> then) {
    if (!clients.get().isEmpty()) {
      pick(clients.get()).caller().call(request, then);
    }
  }

  private void await(BooleanSupplier done, String what) {
    if (!world.runUntil(done, PATIENCE_MS)) {
      throw violation != null
          ? violation
          : new Violation("Progress", "it took too long for " + what);
    }
  }

  private void require(boolean holds, String promise, Supplier<String> otherwise) {
    if (!holds && violation == null) {
      violation = new Violation(promise, otherwise.get());
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }
}
