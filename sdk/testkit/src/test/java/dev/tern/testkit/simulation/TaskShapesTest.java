package dev.tern.testkit.simulation;

import static dev.tern.testkit.treasury.Courier.Form.ALL;
import static dev.tern.testkit.treasury.Courier.Form.COMBINE;
import static dev.tern.testkit.treasury.Courier.Form.COUNT_FAILURE;
import static dev.tern.testkit.treasury.Courier.Form.DECLINED;
import static dev.tern.testkit.treasury.Courier.Form.DECLINED_IN_WORK;
import static dev.tern.testkit.treasury.Courier.Form.IGNORE;
import static dev.tern.testkit.treasury.Courier.Form.IN_TURN;
import static dev.tern.testkit.treasury.Courier.Form.OBSERVE;
import static dev.tern.testkit.treasury.Courier.Form.QUERY_LEG;
import static dev.tern.testkit.treasury.Courier.Form.REFUND;
import static dev.tern.testkit.treasury.Courier.Form.REFUND_AND_RETHROW;
import static dev.tern.testkit.treasury.Courier.Form.REFUND_AND_THROW;
import static dev.tern.testkit.treasury.Courier.Form.REFUND_UNAWAITED;
import static dev.tern.testkit.treasury.Courier.Form.REJECT;
import static dev.tern.testkit.treasury.Courier.Form.RETHROW;
import static dev.tern.testkit.treasury.Courier.Form.TIMED_QUERY_LEG;
import static dev.tern.testkit.treasury.Courier.Form.TIMED_TRADE_LEG;
import static dev.tern.testkit.treasury.Courier.Form.TIMED_WORK_LEG;
import static dev.tern.testkit.treasury.Courier.Form.TRADE_LEG;
import static dev.tern.testkit.treasury.Courier.Form.WORK_LEG;
import static dev.tern.testkit.treasury.Courier.Form.WRAP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Services;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.treasury.Courier.Customs;
import dev.tern.testkit.treasury.Courier.Form;
import dev.tern.testkit.treasury.Courier.Plan;
import dev.tern.testkit.treasury.CourierRef;
import dev.tern.testkit.treasury.CourierType;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A task of any shape ends whole, whichever of its steps fails and whatever handlers stand above
 * that. A leg that has taken gives once the outage is over, or undoes that if its time ran out.
 */
final class TaskShapesTest {
  /** Tasks start throughout this time, so a crash at its end meets each step of some task. */
  private static final long STARTS_WITHIN_MS = 3000;

  private static final Plan WORK = Plan.of(WORK_LEG);
  private static final List<Form> CATCHING = List.of(IGNORE, REJECT, REFUND, REFUND_AND_RETHROW);
  private static final List<Form> UNAWAITED =
      List.of(COUNT_FAILURE, REFUND_UNAWAITED, REFUND_AND_THROW);
  private static final List<Form> PASSING = List.of(OBSERVE, OBSERVE, RETHROW, WRAP);
  private static final List<Form> LEAVES =
      List.of(
          WORK_LEG,
          WORK_LEG,
          WORK_LEG,
          TRADE_LEG,
          QUERY_LEG,
          TIMED_WORK_LEG,
          TIMED_TRADE_LEG,
          TIMED_QUERY_LEG,
          DECLINED,
          DECLINED_IN_WORK);

  private record Leg(String name, boolean timed) {}

  private record Trial(String key, Plan plan, List<Leg> failing) {
    Request request() {
      return CourierRef.Requests.carry(key, plan).withIdempotencyKey("once");
    }
  }

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final List<Trial> trials = new ArrayList<>();
  private final Set<String> failingNow = new HashSet<>();
  private final Set<String> cleared = new HashSet<>();
  private final Set<String> clearedTwice = new HashSet<>();
  private long outageMs = 60_000;

  @Test
  void noHandlerHearsOfAnOutageOfHalfAnHour() {
    Stream.of(CATCHING, UNAWAITED, PASSING)
        .flatMap(List::stream)
        .distinct()
        .forEach(
            handler ->
                failEverywhere(
                    Plan.of(
                        handler,
                        Plan.of(ALL, WORK, Plan.of(ALL, Plan.of(QUERY_LEG), Plan.of(TRADE_LEG))))));
    outageMs = 30 * 60_000;

    assertThat(problems(false)).isEmpty();
  }

  @Test
  void aBranchIsNotHiddenByItsNeighboursRejection() {
    failEverywhere(Plan.of(ALL, Plan.of(DECLINED), WORK));
    failEverywhere(Plan.of(ALL, WORK, Plan.of(REFUND, Plan.of(DECLINED_IN_WORK))));
    failEverywhere(Plan.of(ALL, Plan.of(REJECT, Plan.of(ALL, Plan.of(DECLINED))), WORK));

    assertThat(problems(false)).isEmpty();
  }

  @Test
  void aRefundThatTheTaskDoesNotAwaitIsSentAtOnceAfterARejection() {
    failEverywhere(Plan.of(REFUND_UNAWAITED, Plan.of(DECLINED_IN_WORK)));
    failEverywhere(Plan.of(REFUND_AND_THROW, Plan.of(DECLINED_IN_WORK)));

    beginOutage();
    scenario.world.runForMs(STARTS_WITHIN_MS + 500);

    assertThat(scenario.taskMarks()).isZero();
    assertThat(trials).allMatch(it -> notesOf(it).equals(List.of("open", "refund p")));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void tasksOfManyShapesEndAsTheirCodeSays(long seed) {
    Random random = new Random(seed);
    while (trials.size() < 300) {
      failEverywhere(draw(random, 4));
    }

    assertThat(problems(seed % 2 == 0)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void soDoThoseThatLeaveUpdatesUnawaited(long seed) {
    Random random = new Random(seed);
    while (trials.size() < 300) {
      failEverywhere(withUnawaited(draw(random, 3), random));
    }

    assertThat(problems(seed % 2 == 0)).isEmpty();
  }

  private static Plan withUnawaited(Plan plan, Random random) {
    Plan same =
        new Plan(plan.form(), plan.parts().stream().map(it -> withUnawaited(it, random)).toList());
    return random.nextInt(3) == 0 ? Plan.of(oneOf(UNAWAITED, random), same) : same;
  }

  private static Plan draw(Random random, int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(7)) {
      case 0 -> Plan.of(oneOf(LEAVES, random));
      case 1, 2 -> Plan.of(oneOf(PASSING, random), draw(random, depth - 1));
      case 3 -> Plan.of(oneOf(CATCHING, random), draw(random, depth - 1));
      default ->
          Plan.of(
              oneOf(List.of(IN_TURN, COMBINE, ALL), random),
              draw(random, depth - 1),
              draw(random, depth - 1));
    };
  }

  private static Form oneOf(List<Form> forms, Random random) {
    return forms.get(random.nextInt(forms.size()));
  }

  /** Adds a trial for the failure of each leg, and one for that of all. */
  private void failEverywhere(Plan plan) {
    List<Leg> legs = legsOf(plan, "p");
    legs.forEach(it -> trials.add(new Trial("t" + trials.size(), plan, List.of(it))));
    trials.add(new Trial("t" + trials.size(), plan, legs));
  }

  private static List<Leg> legsOf(Plan plan, String name) {
    List<Leg> legs = new ArrayList<>();
    if (plan.form().name().endsWith("_LEG")) {
      legs.add(new Leg(name, plan.form().name().startsWith("TIMED")));
    }
    for (int i = 0; i < plan.parts().size(); i++) {
      legs.addAll(legsOf(plan.parts().get(i), name + i));
    }
    return legs;
  }

  private void beginOutage() {
    Customs customs =
        leg -> {
          if (failingNow.contains(leg)) {
            throw new IOException("connection reset");
          }
          if (!cleared.add(leg)) {
            clearedTwice.add(leg);
          }
          return true;
        };
    scenario.deploy(
        new Catalog(
            List.of(CourierType.INSTANCE), List.of(), Services.NONE.with(Customs.class, customs)));
    scenario.settled(scenario.inEast, CourierRef.Requests.note("far", "open"));
    for (Trial trial : trials) {
      scenario.call(scenario.inWest, CourierRef.Requests.note(trial.key(), "open"));
      for (Leg leg : trial.failing()) {
        failingNow.add(trial.key() + "/" + leg.name());
      }
    }
    scenario.partition();
    for (Trial trial : trials) {
      // Most start just before the end, since a step takes only some milliseconds.
      long beforeEndMs = STARTS_WITHIN_MS >> scenario.world.random().nextInt(10);
      scenario.world.after(
          STARTS_WITHIN_MS * World.MS - scenario.world.random().nextLong(beforeEndMs * World.MS),
          () -> scenario.inWest.caller().call(trial.request(), _ -> {}));
    }
  }

  /** Runs all trials through an outage, in which every query fails too. */
  private List<String> problems(boolean withCrash) {
    beginOutage();
    scenario.world.runForMs(STARTS_WITHIN_MS);
    if (withCrash) {
      scenario.west.nodes().forEach(SimNode::crash);
      scenario.west.nodes().forEach(SimNode::start);
    }
    scenario.world.runForMs(outageMs);
    scenario.heal();
    failingNow.clear();
    for (int i = 0; i < 40 && (i == 0 || scenario.taskMarks() > 0); i++) {
      scenario.world.runForMs(15_000);
    }
    List<String> problems = new ArrayList<>();
    if (!withCrash) {
      clearedTwice.forEach(it -> problems.add("the work of " + it + " was done again"));
    }
    for (Trial trial : trials) {
      problemsOf(trial).forEach(it -> problems.add(it + " in " + trial + "\n"));
    }
    return problems;
  }

  private List<?> notesOf(Trial trial) {
    return (List<?>) scenario.confirmed(scenario.inWest, CourierRef.Requests.notes(trial.key()));
  }

  /** It reads the notes first, so that no repeat can have helped the task along. */
  private List<String> problemsOf(Trial trial) {
    List<?> notes = notesOf(trial);
    List<String> problems = new ArrayList<>();
    if (Set.copyOf(notes).size() < notes.size()) {
      problems.add("an update came twice: " + notes);
    }
    for (Leg leg : legsOf(trial.plan(), "p")) {
      long ends = Stream.of("give ", "undo ").filter(it -> notes.contains(it + leg.name())).count();
      if (ends != (notes.contains("take " + leg.name()) ? 1 : 0)
          || (!leg.timed() && notes.contains("undo " + leg.name()))) {
        problems.add(leg.name() + " is not whole: " + notes);
      }
    }
    boolean mayBeDeclined = trial.plan().toString().contains("DECLINED");
    if (!mayBeDeclined && notes.toString().contains("refund")) {
      problems.add("a handler was told of the outage: " + notes);
    }
    Answer last = scenario.call(scenario.inWest, trial.request()).getFirst();
    if (!(last instanceof Answer.Confirmed || (mayBeDeclined && last instanceof Answer.Rejected))) {
      problems.add("the end is " + last);
    }
    return problems;
  }
}
