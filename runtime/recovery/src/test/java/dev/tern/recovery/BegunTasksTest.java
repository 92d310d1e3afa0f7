package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.data.ErasureStep;
import dev.tern.core.host.Host;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.economy.Ferryman.Errand;
import dev.tern.testkit.economy.Ferryman.Route;
import dev.tern.testkit.economy.FerrymanRef;
import dev.tern.testkit.economy.FerrymanType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A task that has begun ends only by its outcome, or by name. Each seed draws errands that sleep
 * with a coin in hand, and what befalls their ferrymans and their regions meanwhile.
 */
final class BegunTasksTest {
  private static final int LONGEST_SLEEP_S = 90;
  private static final Pattern NAMED_BY_ERASURE = Pattern.compile("'tern tasks drop (\\w{16})'");

  /** One errand, with a ferryman and jars of its own. */
  private static final class Job {
    final String ferryman;
    final Errand errand;
    long askedMs;
    long asleepMs;
    boolean isConfirmed;
    boolean isClosed;
    boolean isErased;
    boolean isDropped;

    Job(String ferryman, Errand errand) {
      this.ferryman = ferryman;
      this.errand = errand;
    }

    Request request() {
      return FerrymanRef.Requests.carry(ferryman, errand).withIdempotencyKey("once");
    }

    /** A pause of work is up to half shorter than its policy says. */
    long wakesNotBeforeMs() {
      return askedMs + errand.sleepS() * (errand.route() == Route.AFTERWARDS ? 500L : 1000L);
    }

    @Override
    public String toString() {
      return ferryman + " on " + errand;
    }
  }

  private final List<Job> jobs = new ArrayList<>();
  private Drill drill;

  @TempDir Path folder;

  static LongStream seeds() {
    long first = Long.getLong("tern.begun.seed", 1);
    return LongStream.range(first, first + Long.getLong("tern.begun.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachEndsOrIsNamed(long seed) {
    start(seed);
    beginJobs();
    if (drill.world.chance(0.35)) {
      loseTheSouth();
      return;
    }
    for (int events = draw(2, 8); events > 0; events--) {
      befall(pick(jobs));
      drill.world.runForMs(draw(0, 5000));
    }
    if (drill.world.chance(0.5)) {
      fillTheRoom();
    }
    runUntilAllAreDue();
    jobs.forEach(this::assertWhole);
    assertThat(drill.cluster.nodes()).flatMap(SimNode::stuckTasks).isEmpty();
  }

  @Test
  void aSeriesOfTasksThatFailLeavesOneDeadLetterAndOtherLettersOneEach() {
    start(1);
    drill.call("west", FerrymanRef.Requests.stumbleEvery("ana", 10));
    drill.world.runForMs(60_000);
    assertThat(deadLetters()).isOne();

    drill.call("west", FerrymanRef.Requests.stumbleOnce("ana", 0));
    drill.call("west", FerrymanRef.Requests.stumbleOnce("ana", 1));
    drill.world.runForMs(20_000);
    assertThat(deadLetters()).isEqualTo(3);
  }

  private void start(long seed) {
    drill = new Drill(seed, "tern", 0, "west", "south");
    drill.deploy(CoinJarType.INSTANCE, FerrymanType.INSTANCE);
  }

  private void beginJobs() {
    for (int count = draw(3, 5); count > 0; count--) {
      int n = jobs.size();
      Route route = pick(List.of(Route.values()));
      int sleepS = draw(25, LONGEST_SLEEP_S);
      Job job = new Job("c" + n, new Errand(route, "from" + n, "to" + n, "helper" + n, sleepS));
      confirm(CoinJarRef.Requests.note(job.errand.from(), 0));
      confirm(CoinJarRef.Requests.note(job.errand.to(), 0));
      for (String ferryman : List.of(job.ferryman, job.errand.helper())) {
        confirm(FerrymanRef.Requests.greet(ferryman));
        if (drill.world.chance(0.3)) {
          confirm(FerrymanRef.Requests.close(ferryman, false));
        }
      }
      job.askedMs = drill.world.millis();
      ask(job);
      drill.world.runForMs(1000);
      job.asleepMs = drill.world.millis();
      jobs.add(job);
    }
  }

  private void befall(Job job) {
    switch (draw(0, 7)) {
      case 0 -> close(job, drill.world.chance(0.5));
      case 1 -> drill.call(anyRegion(), FerrymanRef.Requests.close(job.errand.helper(), false));
      case 2 -> erase(job, drill.world.chance(0.3));
      case 3 -> drill.call(anyRegion(), FerrymanRef.Requests.greet(job.ferryman).withMoveHere());
      case 4 -> {
        SimNode node = pick(drill.cluster.nodes());
        node.crash();
        node.start();
        drill.world.runForMs(5000);
      }
      case 5 -> {
        drill.world.runForMs(Math.max(0, job.wakesNotBeforeMs() - 2000 - drill.world.millis()));
        var cut = drill.silence("south", "west");
        drill.world.runForMs(draw(3000, 15_000));
        drill.cluster.links().remove(cut);
        drill.world.runForMs(5000);
      }
      default -> ask(job);
    }
  }

  private void close(Job job, boolean forGood) {
    drill.call(anyRegion(), FerrymanRef.Requests.close(job.ferryman, forGood));
    job.isClosed |= forGood;
  }

  private void erase(Job job, boolean andDrop) {
    var step = ErasureStep.take(drill.reader(), FerrymanType.INSTANCE, job.ferryman);
    assertThat(drill.world.runUntil(step::isDone, 10_000)).isTrue();
    job.isErased = true;
    if (step.isCompletedExceptionally() || job.isDropped) {
      return;
    }
    List<String> ids =
        NAMED_BY_ERASURE
            .matcher(step.join().left().toString())
            .results()
            .map(it -> it.group(1))
            .toList();
    if (drill.world.millis() >= job.wakesNotBeforeMs()
        || step.join().left().toString().contains("does not answer")) {
      return;
    }
    assertThat(ids).as("what the erasure of %s names", job).isNotEmpty();
    if (andDrop && job.errand.route() != Route.HELPER) {
      job.isDropped = true;
      drill.cluster.nodes().forEach(it -> it.dropStuckTask(ids.getFirst()));
      drill.world.runForMs(1000);
    }
  }

  /** A repeat would take a dropped task up again. */
  private void ask(Job job) {
    if (job.isDropped) {
      return;
    }
    Answer answer = drill.call(anyRegion(), job.request()).getFirst();
    assertThat(answer).as("%s", job).isNotInstanceOf(Answer.Rejected.class);
    assertThat(answer.toString()).as("%s", job).doesNotContain("too many");
    if (job.isConfirmed) {
      assertThat(answer.toString()).as("a repeat of %s", job).doesNotContain("asleep");
    }
    job.isConfirmed |= answer instanceof Answer.Confirmed;
  }

  /** With no room for new tasks all go on. With none at all, a sleeper is awaited or listed. */
  private void fillTheRoom() {
    int quarters = pick(List.of(5, 7));
    List<Host> hosts = drill.cluster.nodes().stream().flatMap(it -> it.hosts().stream()).toList();
    hosts.forEach(it -> it.occupyTaskRoom(quarters));
    jobs.forEach(this::ask);
    runUntilAllAreDue();
    jobs.forEach(this::ask);
    List<String> listed =
        drill.cluster.nodes().stream().flatMap(it -> it.deadLetterSenders().stream()).toList();
    for (Job job : jobs) {
      if (quarters == 5 || !listed.contains("Ferryman/" + job.ferryman)) {
        assertWhole(job);
      }
    }
    hosts.forEach(it -> it.occupyTaskRoom(-quarters));
    drill.world.runForMs(15_000);
    assertThat(deadLetters()).isZero();
  }

  private void loseTheSouth() {
    drill.world.runForMs(draw(0, 10_000));
    long backupMs = drill.world.millis();
    BackupFolder backup = drill.backUp(folder);
    beginJobs();
    jobs.stream().filter(_ -> drill.world.chance(0.25)).toList().forEach(it -> erase(it, false));
    drill.world.runForMs(draw(0, 20_000));
    drill.region("south").destroy();
    drill.world.runForMs(5000);
    drill.declareLost("south");
    drill.await(drill.beginRestore("west", backup));
    long restoredMs = drill.world.millis();
    List<Job> asleep =
        jobs.stream().filter(it -> it.wakesNotBeforeMs() > restoredMs + 1000).toList();
    runUntilAllAreDue();

    for (Job job : jobs) {
      boolean sleptThrough = asleep.contains(job) && job.errand.route() != Route.HELPER;
      if (coinsIn(job.errand.to()) != -coinsIn(job.errand.from())) {
        assertThat(isListed(job) || isNamed(job)).as("%s is half done unnamed", job).isTrue();
      }
      if (sleptThrough) {
        assertThat(coinsIn(job.errand.to()))
            .as("%s has woken, and given a coin that it no longer has", job)
            .isLessThanOrEqualTo(-coinsIn(job.errand.from()));
      }
      // That of a deleted actor sleeps in memory, and fares as one that is awake.
      if (sleptThrough && job.asleepMs <= backupMs && !job.isErased) {
        assertWhole(job);
      }
    }
  }

  private boolean isListed(Job job) {
    return drill.cluster.nodes().stream()
        .flatMap(it -> it.stuckTasks().stream())
        .anyMatch(it -> List.of(job.ferryman, job.errand.helper()).contains(it.actor().key()));
  }

  private boolean isNamed(Job job) {
    List<String> keys =
        List.of(job.ferryman, job.errand.helper(), job.errand.from(), job.errand.to());
    return isDroppedByRestore(job)
        || drill.restoreProgress.stream()
            .filter(it -> it.contains("half undone"))
            .anyMatch(line -> keys.stream().anyMatch(key -> line.contains("'" + key + "'")));
  }

  private boolean isDroppedByRestore(Job job) {
    return job.isErased
        && drill.restoreProgress.stream()
            .anyMatch(it -> it.startsWith("The task that '" + job.ferryman + "' began"));
  }

  private void runUntilAllAreDue() {
    long dueMs =
        jobs.stream().mapToLong(it -> it.asleepMs + it.errand.sleepS() * 1000L).max().orElse(0);
    drill.world.runForMs(Math.max(0, dueMs - drill.world.millis()) + 35_000);
  }

  private void assertWhole(Job job) {
    int taken = job.isDropped && job.errand.route() == Route.TRADE ? 0 : -1;
    assertThat(List.of(coinsIn(job.errand.from()), coinsIn(job.errand.to())))
        .as("%s, whose ferryman is %s", job, job.isErased || job.isClosed ? "gone" : "there")
        .containsExactly(taken, job.isDropped ? 0 : 1);
  }

  private int coinsIn(String jar) {
    var read = (Answer.Confirmed) drill.call("west", CoinJarRef.Requests.tags(jar)).getFirst();
    return CoinJarType.TAGS.decode(requireNonNull(read.result())).stream().mapToInt(it -> it).sum();
  }

  private long deadLetters() {
    return drill.cluster.nodes().stream().mapToLong(SimNode::deadLetters).sum();
  }

  private void confirm(Request request) {
    assertThat(drill.call(anyRegion(), request).getFirst()).isInstanceOf(Answer.Confirmed.class);
  }

  private String anyRegion() {
    return pick(drill.regionNames());
  }

  private <T> T pick(List<T> choices) {
    return choices.get(draw(0, choices.size() - 1));
  }

  private int draw(int least, int most) {
    return drill.world.random().nextInt(least, most + 1);
  }
}
