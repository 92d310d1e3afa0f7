package dev.tern.testkit.effects;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.InDoubt;
import dev.tern.api.Refused;
import dev.tern.api.Rejected;
import dev.tern.api.Services;
import dev.tern.testkit.junit.SimulatedTern;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class EffectsTest {
  private static final byte[] NOTHING = {};
  private static final List<String> REGIONS = List.of("west", "east", "north");

  private final Greeter greeter = new Greeter();
  private final SimulatedTern tern = start(Services.NONE.with(Greeter.class, greeter));
  private final String ana = tern.in("west").mintKey();
  private final String bo = tern.in("east").mintKey();
  private final DiaryRef anas = DiaryRef.of(tern.in("west"), ana);
  private final DiaryRef bos = DiaryRef.of(tern.in("east"), bo);

  @AfterEach
  void close() {
    tern.close();
  }

  @Test
  void aMissingServiceStopsTheStart() {
    assertThatThrownBy(() -> start(Services.NONE)).hasMessageContaining("Greeter");
  }

  @Test
  void onCreateIsPartOfTheFirstUpdateThatSucceeds() {
    assertFails(anas.decline(), Rejected.class, "no");
    assertThat(anas.lines().join()).isEmpty();

    anas.note("one", NOTHING).join();
    anas.note("two", NOTHING).join();

    assertThat(anas.lines().join()).containsExactly("hello " + ana, "one", "two");
  }

  @Test
  void onDeleteMayKeepTheActorAndUndoesTheUpdateIfItDoes() {
    anas.note("one", NOTHING).join();

    assertFails(anas.burn(true), Rejected.class, "not yet");

    assertThat(linesOf(anas)).containsExactly("one");
  }

  @Test
  void aDeletedActorDeliversItsLettersButNotItsRemindersAndAnswersARetry() {
    tern.cutOff("east");
    anas.write(bo, "last words", 0).join();
    anas.noteLater(bo, "never", ofSeconds(10)).join();
    anas.withIdempotencyKey("burn").burn(false).join();
    bounce("west");
    tern.heal();
    tern.advance(ofSeconds(15));

    assertThat(linesOf(bos)).containsExactly("last words");
    anas.withIdempotencyKey("burn").burn(false).join();
    assertFails(DiaryRef.of(tern.in("east"), ana).moveHere().lines(), Rejected.class, "deleted");
    tern.advance(ofMinutes(25));
    assertFails(anas.note("again", NOTHING), Rejected.class, "deleted");
  }

  @Test
  void aCrashOrAMoveForgetsTimersAndKeepsReminders() {
    anas.noteSoon("timer 1", ofSeconds(1)).join();
    tern.advance(ofSeconds(2));
    anas.noteSoon("timer 2", ofSeconds(20)).join();
    anas.noteLater(ana, "reminder 1", ofSeconds(21)).join();
    bounce("west");
    anas.noteSoon("timer 3", ofSeconds(20)).join();
    anas.noteLater(ana, "reminder 2", ofSeconds(21)).join();
    DiaryRef.of(tern.in("east"), ana).moveHere().lines().join();
    tern.advance(ofSeconds(25));

    assertThat(linesOf(anas)).containsExactly("timer 1", "reminder 1", "reminder 2");
  }

  @Test
  void aBacklogRefusesTheSenderAndOutlastsEveryRememberedOutcome() {
    tern.cutOff("east");
    List<String> lines = List.of("1", "2", "3", "4", "5");
    lines.forEach(line -> anas.write(bo, line, 200_000).join());

    assertFails(anas.write(bo, "6", 200_000), Refused.class, "too many letters");
    anas.note("an update that sends nothing", NOTHING).join();
    tern.advance(ofMinutes(25));
    tern.heal();
    tern.advance(ofSeconds(10));

    assertThat(linesOf(bos)).isEqualTo(lines);
    anas.write(bo, "6", 200_000).join();
  }

  @Test
  void twoHubsThatAreFullOfLettersForEachOtherHoldBackTheirSendersAndThenDrain() {
    DiaryRef westerner = DiaryRef.of(tern.in("west"), tern.in("west").mintKey());
    DiaryRef easterner = DiaryRef.of(tern.in("east"), tern.in("east").mintKey());
    List<String> lines = IntStream.range(0, 30).mapToObj(String::valueOf).toList();
    tern.cutOff("east");
    for (String line : lines) {
      westerner.writeThrough(ana, bo, line, 400_000).join();
      easterner.writeThrough(bo, ana, line, 400_000).join();
    }
    tern.advance(ofSeconds(10));
    assertThat(anas.withVersion().lines().join().version()).as("letters taken").isEqualTo(5);

    tern.heal();
    tern.advance(ofSeconds(60));

    assertThat(linesOf(anas)).isEqualTo(lines);
    assertThat(linesOf(bos)).isEqualTo(lines);
  }

  @Test
  void aRingOfHubsThatAreAllFullOfLettersToPassOnDrains() {
    String cy = tern.in("north").mintKey();
    Map<String, List<String>> routes =
        Map.of(
            "west",
            List.of(ana, bo, cy),
            "east",
            List.of(bo, cy, ana),
            "north",
            List.of(cy, ana, bo));
    List<String> lines = IntStream.range(0, 7).mapToObj(String::valueOf).toList();
    tern.cutOff("east");
    tern.cutOff("north");
    for (String region : REGIONS) {
      DiaryRef feeder = DiaryRef.of(tern.in(region), tern.in(region).mintKey());
      for (String line : lines) {
        feeder.pass(routes.get(region), line, new byte[400_000]).join();
        tern.advance(ofSeconds(1));
      }
    }

    tern.heal();
    tern.advance(ofSeconds(60));

    assertThat(List.of(anas, bos, DiaryRef.of(tern.in("north"), cy)))
        .allSatisfy(hub -> assertThat(linesOf(hub)).isEqualTo(lines));
  }

  @Test
  void anUpdateThatAsksForTooMuchIsToldHowToMendIt() {
    assertFails(anas.write(bo, "huge", 600_000), Rejected.class, "spread them over more");
    assertFails(anas.noteSoon("slow", ofMinutes(11)), Rejected.class, "use remind");
    assertFails(anas.noteSoon("tern:x", ofSeconds(1)), Rejected.class, "choose another");
  }

  @Test
  void blockingWorkIsFinalOnlyIfItSucceedsOrRejects() {
    anas.lookUp("cy").join();

    assertThat(linesOf(anas)).containsExactly("hello cy");
    assertFails(anas.lookUp("nobody"), Rejected.class, "there is nobody");
    assertFails(anas.lookUp("offline"), InDoubt.class, "retry");
  }

  @Test
  void aRetryWaitsForBlockingWorkThatIsUnderWay() {
    DiaryRef once = anas.withIdempotencyKey("look");
    List<CompletableFuture<Void>> attempts = List.of(once.lookUp("cy"), once.lookUp("cy"));

    attempts.forEach(CompletableFuture::join);

    assertThat(greeter.greeted).containsOnlyOnce("cy");
    assertThat(linesOf(anas)).containsExactly("hello cy");
  }

  private static SimulatedTern start(Services services) {
    return new SimulatedTern(REGIONS, 1, 1, List.of(DiaryType.INSTANCE), services);
  }

  private void bounce(String region) {
    tern.crash(region);
    tern.restart(region);
  }

  /** Without the greeting. */
  private static List<String> linesOf(DiaryRef diary) {
    return diary.lines().join().stream().skip(1).toList();
  }

  private static void assertFails(CompletableFuture<?> call, Class<?> failure, String reason) {
    assertThatThrownBy(call::join).cause().isInstanceOf(failure).hasMessageContaining(reason);
  }
}
