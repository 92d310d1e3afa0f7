package dev.tern.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.ScanRange;
import dev.tern.core.data.StateReader;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.trades.DeckRef;
import dev.tern.testkit.trades.DeckType;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A season has ended while its player was away, and his lazy reset has yet to run. */
final class RestoredOverdueTest {
  private static final int SEASON_MS = 200_000;

  private final Drill drill = new Drill(1, "tern", 0, "west", "east", "south");
  @TempDir private Path folder;

  @BeforeEach
  void endTheSeason() {
    drill.deploy(DeckType.INSTANCE);
    confirm("west", DeckRef.Requests.add("bo", 5));
    confirm("south", DeckRef.Requests.add("ana", 100));
    confirm("south", DeckRef.Requests.beginSeasons("ana", Duration.ofMillis(SEASON_MS)));
    drill.world.runForMs(SEASON_MS + 1000);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void aPartThatARestoreRunsAgainKeepsItsPlaceAmongTheResets(int seasonsAfter, int cards) {
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    confirm("south", DeckRef.Requests.buy("ana", "bo"));
    drill.world.runForMs(1000 + (long) seasonsAfter * SEASON_MS);

    drill.await(drill.powerOff("south"));
    drill.declareLost("south");
    drill.restore("west", backup);

    assertThat(cardsOf("bo")).isEqualTo(4);
    assertThat(cardsOf("ana")).isEqualTo(cards);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itRunsOnAStateThatIsPutBack(boolean ofAScan) {
    ActorRow earlier = ofAScan ? scanned() : backedUp();
    confirm("south", DeckRef.Requests.add("ana", 7));
    ActorRow present = drill.await(drill.reader().get(DeckType.INSTANCE, "ana", true));

    confirm(
        "south", new StateRestore(DeckType.INSTANCE).request(present, earlier, present.version()));

    assertThat(cardsOf("ana")).isZero();
  }

  private ActorRow backedUp() {
    ActorId ana = ActorId.of(DeckType.INSTANCE.id(), "ana");
    ScanRange range = new ScanRange(ana.type(), "ana".getBytes(UTF_8), true, new byte[0]);
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    return BackupReader.open(backup).rows(ana.shard(), range).getFirst();
  }

  private ActorRow scanned() {
    StateReader reader = drill.reader();
    StateReader.ScanStep step = drill.await(reader.scan(DeckType.INSTANCE, "ana", true, null));
    while (step.rows().isEmpty()) {
      step =
          drill.await(reader.scan(DeckType.INSTANCE, "ana", true, requireNonNull(step.cursor())));
    }
    return step.rows().getFirst();
  }

  private int cardsOf(String key) {
    return DeckType.CARDS.decode(confirm("west", DeckRef.Requests.cards(key)));
  }

  private byte[] confirm(String region, Request request) {
    Answer answer = drill.call(region, request).getFirst();
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return requireNonNull(((Answer.Confirmed) answer).result());
  }
}
