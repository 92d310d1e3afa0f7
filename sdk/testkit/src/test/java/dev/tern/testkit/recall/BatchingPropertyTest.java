package dev.tern.testkit.recall;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.state.ActorFailures;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StoredState;
import dev.tern.testkit.junit.SimulatedTern;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The same updates give the same answers and state, however they are batched and whenever the actor
 * is loaded. {@code -Dtern.batching.seeds} asks for more seeds.
 */
final class BatchingPropertyTest {
  private static final int SEEDS = Integer.getInteger("tern.batching.seeds", 150);
  private static final int STEPS = 60;
  private static final byte[] NOTHING = {};

  private enum Kind {
    MOVE,
    THROW,
    SWAP
  }

  private record Step(Kind kind, int move, int n) {
    Request request() {
      return switch (kind) {
        case MOVE -> ArmoryRef.Requests.move("a", move, n);
        case THROW -> ArmoryRef.Requests.moveAndThrow("a", move, n);
        case SWAP -> ArmoryRef.Requests.swap("a", new Armory.Sword());
      };
    }
  }

  /** The oracle is a Java object that is never saved, and is not given the updates that throw. */
  @Test
  void sharedObjectsBehaveAsInAnActorThatIsNeverSaved() {
    for (long seed : seeds()) {
      Random random = new Random(seed);
      Armory neverSaved = new Armory();
      Host host = new Host(random.nextBoolean());
      for (Step step : steps(random, Armory.PLAIN_MOVES)) {
        host.apply(step);
        switch (step.kind()) {
          case MOVE -> neverSaved.move(step.move(), step.n());
          case SWAP -> neverSaved.swap(new Armory.Sword());
          case THROW -> {}
        }
        host.interruptAtRandom(random);
      }
      host.reload();

      assertThat(host.show()).as("seed %d", seed).isEqualTo(neverSaved.show());
    }
  }

  @Test
  void noAnswerDependsOnBatchingOrLoading() {
    for (long seed : seeds()) {
      Random random = new Random(seed);
      Host apart = new Host(true);
      Host owner = new Host(true);
      Host tentative = new Host(false);
      for (Step step : steps(random, Armory.ALL_MOVES)) {
        String answer = apart.apply(step);
        apart.reload();
        for (Host host : List.of(owner, tentative)) {
          assertThat(host.apply(step)).as("seed %d, %s", seed, step).isEqualTo(answer);
          if (random.nextInt(8) == 0) {
            assertThat(host.show()).as("seed %d, after %s", seed, step).isEqualTo(apart.show());
          }
          host.interruptAtRandom(random);
        }
        assertThat(answer).startsWith(step.kind() == Kind.THROW ? "Rejected" : "version");
      }

      for (Host host : List.of(owner, tentative)) {
        host.reload();
        assertThat(host.stored.state()).as("seed %d", seed).isEqualTo(apart.stored.state());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {Wardrobe.PLAIN_MOVES, Wardrobe.ALL_MOVES})
  void soItIsWithSealedGenericAndAdaptedTypes(int moves) {
    for (long seed : seeds()) {
      Random random = new Random(seed);
      Wardrobe neverSaved = new Wardrobe();
      Host apart = new Host(WardrobeType.INSTANCE, true);
      Host batched = new Host(WardrobeType.INSTANCE, random.nextBoolean());
      for (Step step : steps(random, moves)) {
        boolean fails = step.kind() == Kind.THROW;
        Request request =
            fails
                ? WardrobeRef.Requests.moveAndThrow("a", step.move(), step.n())
                : WardrobeRef.Requests.move("a", step.move(), step.n());
        String answer = apart.resultOf(request);
        apart.reload();
        assertThat(batched.resultOf(request)).as("seed %d, %s", seed, step).isEqualTo(answer);
        assertThat(answer.startsWith("Rejected")).as(answer).isEqualTo(fails);
        if (moves == Wardrobe.PLAIN_MOVES && !fails) {
          assertThat(answer).as("seed %d", seed).isEqualTo(neverSaved.move(step.move(), step.n()));
        }
        batched.interruptAtRandom(random);
      }
      batched.reload();
      assertThat(batched.stored.state()).as("seed %d", seed).isEqualTo(apart.stored.state());
    }
  }

  @Test
  void norDoesOneThatAClusterGives() {
    var tern = new SimulatedTern(List.of("virginia"), 3, 1, List.of(ArmoryType.INSTANCE));
    for (long seed = 0; seed < 10; seed++) {
      ArmoryRef apart = ArmoryRef.of(tern.in("virginia"), "apart" + seed);
      ArmoryRef together = ArmoryRef.of(tern.in("virginia"), "together" + seed);
      List<Step> steps = steps(new Random(seed), Armory.ALL_MOVES);

      List<String> expected =
          steps.stream().map(it -> apart.move(it.move(), it.n()).join()).toList();
      List<CompletableFuture<String>> batched =
          steps.stream().map(it -> together.move(it.move(), it.n())).toList();

      assertThat(batched).map(CompletableFuture::join).as("seed %d", seed).isEqualTo(expected);
    }
  }

  /** A stated limit: a batch is saved once, and what it leaves is what must be savable. */
  @Test
  void anUpdateThatLeavesWhatCannotBeSavedPassesIfItsBatchMendsThat() {
    RecordedUpdate unsavable = recorded(ArmoryRef.Requests.wieldSubclass("a"));
    Host alone = new Host(true);
    Host batched = new Host(true);

    alone.live.apply(unsavable);
    batched.live.apply(unsavable);
    batched.apply(new Step(Kind.MOVE, 0, 0));

    assertThat(alone.live.encode()).isNull();
    assertThat(batched.live.encode()).isNotNull();
  }

  private static RecordedUpdate recorded(Request request) {
    byte[] arguments = request.arguments();
    return new RecordedUpdate(
        CallId.NONE, request.method().id(), Request.ANY_VERSION, 0, arguments, 0, arguments.length);
  }

  private static long[] seeds() {
    return LongStream.range(0, SEEDS).map(it -> it * 0x9E3779B97F4A7C15L).toArray();
  }

  private static List<Step> steps(Random random, int moves) {
    List<Step> steps = new ArrayList<>();
    while (steps.size() < STEPS) {
      int draw = random.nextInt(20);
      Kind kind = draw == 0 ? Kind.SWAP : draw < 3 ? Kind.THROW : Kind.MOVE;
      steps.add(new Step(kind, random.nextInt(moves), random.nextInt(20)));
    }
    return steps;
  }

  /**
   * Holds the actor as an owner or a tentative view does, and stores it as a snapshot and deltas.
   */
  private static final class Host {
    private final ActorType<?> type;
    private final boolean isOwner;
    private final Output disk = new Output();
    private StoredState stored = StoredState.ABSENT;
    private LiveState live;

    Host(boolean isOwner) {
      this(ArmoryType.INSTANCE, isOwner);
    }

    Host(ActorType<?> type, boolean isOwner) {
      this.type = type;
      this.isOwner = isOwner;
      live = load(0);
    }

    String apply(Step step) {
      Answer answer = live.apply(recorded(step.request()));
      return answer instanceof Answer.Confirmed it
          ? "version %d: %s".formatted(it.version(), describe(step, requireNonNull(it.result())))
          : answer.toString();
    }

    String resultOf(Request request) {
      Answer answer = live.apply(recorded(request));
      return answer instanceof Answer.Confirmed it
          ? WardrobeType.MOVE.decode(requireNonNull(it.result()))
          : answer.toString();
    }

    private static String describe(Step step, byte[] result) {
      return step.kind() == Kind.SWAP
          ? "edge " + ArmoryType.SWAP.decode(result).edge
          : ArmoryType.MOVE.decode(result);
    }

    String show() {
      var answer = (Answer.Confirmed) live.query(ArmoryType.SHOW.id(), NOTHING, 0, () -> 0);
      return ArmoryType.SHOW.decode(requireNonNull(answer.result()));
    }

    void interruptAtRandom(Random random) {
      switch (random.nextInt(12)) {
        case 0 -> reload();
        case 1 -> save();
        default -> {}
      }
    }

    void reload() {
      save();
      stored = StoredState.load(disk.toBytes());
      live = load(live.version());
    }

    private void save() {
      byte[] state = requireNonNull(live.encode(), "the state cannot be saved");
      Output written = new Output();
      stored = stored.next(NOTHING, state, StoredState.change(stored.state(), state), written);
      disk.truncate(stored.tailLength() == 0 ? 0 : disk.size()).writeRaw(written.toBytes());
    }

    private LiveState load(long version) {
      LiveState loaded =
          new LiveState(
              type,
              ActorId.of(type.id(), "a"),
              stored.state(),
              version,
              () -> SchemaHistory.NONE,
              new Output(),
              new ActorFailures(() -> 0));
      if (isOwner) {
        loaded.keepEffects(0);
      }
      return loaded;
    }
  }
}
