package dev.tern.recovery;

import static dev.tern.testkit.trades.Cashbox.BANK;
import static dev.tern.testkit.trades.Cashbox.BROKER;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.data.Erasure;
import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.trades.Cashbox;
import dev.tern.testkit.trades.Cashbox.Way;
import dev.tern.testkit.trades.CashboxRef;
import dev.tern.testkit.trades.CashboxType;
import dev.tern.testkit.trades.SharedCashboxRef;
import dev.tern.testkit.trades.SharedCashboxType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Coins pass through a broker by every way, and a backup is cut with answers on their way. The
 * broker is erased later. After a restore each coin is in one place, or its loss is named.
 */
final class ErasedBrokerTest {
  private static final String[] REGIONS = {"west", "east", "south"};
  private static final List<String> GIVERS = List.of("ana", "bo", "cy", "di");
  private static final List<ActorId> BROKERS =
      List.of(
          ActorId.of(CashboxType.INSTANCE.id(), BROKER),
          ActorId.of(SharedCashboxType.INSTANCE.id(), BROKER));
  private static final long OWED_COIN = 0;

  /** The coins whose giving was confirmed before the backup. */
  private final Map<Long, Way> given = new HashMap<>();

  @TempDir Path root;

  static LongStream seeds() {
    long first = Long.getLong("tern.erased.seed", 1);
    return LongStream.range(first, first + Long.getLong("tern.erased.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @ValueSource(longs = 100) // Givers wait for tasks of the broker that are dropped.
  void coinsAreConservedAndItsDataIsInNoStore(long seed) {
    boolean whole = seed % 3 != 0;
    BackupFolder backup = backUpAmidCoins(seed);
    Drill next = new Drill(seed, "tern-2", 3, whole ? REGIONS : new String[] {"west"});
    next.deploy(CashboxType.INSTANCE, SharedCashboxType.INSTANCE);
    next.acceptsLoss = !whole;

    assertThat(next.heedingLists().restore("west", backup).wholeCut()).isEqualTo(whole);
    assertThat(rowsOfBrokers(next)).isNotEmpty().noneMatch(it -> it.contains(Cashbox.SECRET));
    next.world.runForMs(120_000);
    confirm(next, "west", retryDeadLetters());
    next.world.runForMs(5000);

    List<Long> held = new ArrayList<>(coinsOf(next, BANK));
    GIVERS.forEach(it -> held.addAll(coinsOf(next, it)));
    assertThat(held).doesNotHaveDuplicates().contains(OWED_COIN);
    List<Way> missing =
        given.keySet().stream().filter(it -> !held.contains(it)).map(given::get).toList();
    assertThat(missing)
        .hasSizeLessThanOrEqualTo(named(next))
        .doesNotContainAnyElementsOf(
            whole ? Set.of(Way.LETTER, Way.TASK, Way.TASK_TO_SHARED) : Set.of(Way.LETTER));
    assertThat(rowsOfBrokers(next)).noneMatch(it -> it.contains(Cashbox.SECRET));
  }

  private BackupFolder backUpAmidCoins(long seed) {
    Random random = new Random(seed);
    Drill drill = new Drill(seed, "tern", 0, REGIONS);
    drill.deploy(CashboxType.INSTANCE, SharedCashboxType.INSTANCE);
    confirm(drill, "south", CashboxRef.Requests.setFaulty(BANK, true));
    confirm(drill, "east", CashboxRef.Requests.owe(BROKER, OWED_COIN));
    drill.call("east", SharedCashboxRef.Requests.pass(BROKER, -1));
    drill.world.runForMs(3000);
    confirm(drill, "south", CashboxRef.Requests.setFaulty(BANK, false));
    confirm(drill, "east", CashboxRef.Requests.passAndTell(BROKER, -2).withIdempotencyKey("once"));

    int coins = 60 + random.nextInt(60);
    int cutAt = coins - 1 - random.nextInt(10);
    int moveAt = coins - 1 - random.nextInt(30);
    for (long coin = 1; coin < coins; coin++) {
      give(drill, coin, random);
      if (coin == cutAt) {
        drill.silence("east", "west", "south");
      } else if (coin == moveAt && random.nextInt(3) == 0) {
        Request move = CashboxRef.Requests.note(BROKER, "").withMoveHere();
        drill.client("south").caller().call(move, _ -> {});
      }
      drill.world.runForMs(1 + random.nextInt(30));
    }
    drill.world.runForMs(random.nextBoolean() ? 1 : random.nextInt(1000));

    BackupFolder backup = drill.backUpAtOnce(root.resolve("backup"));
    ErasureList list = drill.listBeside(backup);
    list.add(BROKERS.stream().map(it -> new Erasure(it, list.family(), 1000)).toList());
    return backup;
  }

  private void give(Drill drill, long coin, Random random) {
    boolean byDetour = random.nextInt(4) == 0;
    Way way = byDetour ? Way.LETTER : Way.values()[random.nextInt(Way.values().length)];
    Request request =
        byDetour
            ? CashboxRef.Requests.passByDetour(BROKER, coin)
            : CashboxRef.Requests.give(GIVERS.get(random.nextInt(GIVERS.size())), coin, way);
    drill
        .client(byDetour ? "east" : "west")
        .caller()
        .call(
            request,
            answer -> {
              if (answer instanceof Answer.Confirmed) {
                given.put(coin, way);
              }
            });
  }

  private static Request retryDeadLetters() {
    return new DeadLetterOrder(DeadLetterOrder.Action.RETRY, 0, Long.MAX_VALUE)
        .toRequest(CashboxType.INSTANCE, BROKER);
  }

  /** The tasks that are listed as stuck, and the trades that the restore has warned of. */
  private static int named(Drill in) {
    return in.cluster.nodes().stream().mapToInt(it -> it.stuckTasks().size()).sum()
        + (int) in.restoreProgress.stream().filter(it -> it.contains("was in a trade")).count();
  }

  private static List<String> rowsOfBrokers(Drill in) {
    return in.cluster.regions().stream()
        .flatMap(
            region ->
                BROKERS.stream()
                    .flatMap(
                        broker ->
                            region.store().stored(broker.shard()).rows().stream()
                                .filter(it -> isOf(broker, it.key()))))
        .map(it -> new String(it.value(), ISO_8859_1))
        .toList();
  }

  private static boolean isOf(ActorId actor, byte[] key) {
    return StoreKeys.allOf(actor).stream()
        .anyMatch(prefix -> Arrays.equals(prefix, Arrays.copyOf(key, prefix.length)));
  }

  private static List<Long> coinsOf(Drill in, String cashbox) {
    return CashboxType.COINS.decode(confirm(in, "west", CashboxRef.Requests.coins(cashbox)));
  }

  private static byte[] confirm(Drill in, String region, Request request) {
    Answer answer = in.call(region, request).getFirst();
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return requireNonNull(((Answer.Confirmed) answer).result());
  }
}
