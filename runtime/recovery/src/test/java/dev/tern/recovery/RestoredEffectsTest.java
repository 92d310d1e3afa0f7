package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.market.ArchiveRef;
import dev.tern.testkit.market.Books.Fate;
import dev.tern.testkit.market.Books.Gift;
import dev.tern.testkit.market.Books.Plan;
import dev.tern.testkit.market.Market;
import dev.tern.testkit.market.MultiTraderRef;
import dev.tern.testkit.market.SingleTraderRef.Requests;
import dev.tern.testkit.world.SimLinks;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RestoredEffectsTest {
  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  @BeforeEach
  void deployTheMarket() {
    drill.cluster.deployUnchecked(new Catalog(Market.TYPES));
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
  }

  @Test
  void aBackupHoldsRemindersUndeliveredLettersAndDeletions(@TempDir Path folder) {
    String friend = drill.client("south").caller().mintKey();
    confirm("west", Requests.plan("sleeper", new Plan(1, "wake", 120_000, true)));
    confirm("west", Requests.close("gone", 0));
    confirm("west", Requests.books("giver").withMoveHere());
    confirm("east", Requests.books("fan").withMoveHere());
    SimLinks.Cut cut = drill.silence("west", "south");
    confirm("west", Requests.give("giver", new Gift(2, "giver", friend, 30, Fate.WELCOME)));
    BackupFolder backup = drill.backUp(folder, "west");
    drill.region("west").destroy();
    drill.cluster.links().remove(cut);
    confirm("east", Requests.give("fan", new Gift(3, "fan", "giver", 5, Fate.WELCOME)));
    drill.declareLost("west");

    drill.restore("east", backup);
    drill.world.runForMs(120_000);

    assertThat(List.of(friend, "sleeper", "giver"))
        .extracting(key -> Versions.updatesIn(confirm("south", Requests.books(key))))
        .as("a gift taken; a plan made and carried out; a gift given and one taken")
        .containsExactly(1L, 2L, 2L);
    assertThat(drill.call("south", Requests.books("gone")))
        .hasExactlyElementsOfTypes(Answer.Rejected.class);
  }

  @Test
  void aRestoredActorsLettersAreNewEvenIfItsLostRegionsClockRanAhead(@TempDir Path folder) {
    String friend = drill.client("south").caller().mintKey();
    confirm("west", Requests.books("giver").withMoveHere());
    BackupFolder backup = drill.backUp(folder, "west");
    drill.region("west").nodes().forEach(node -> node.process().stepWallClock(86_400_000));
    // A node takes that for a suspension, and refuses updates for a moment.
    drill.world.runForMs(15_000);
    confirm("west", Requests.give("giver", new Gift(1, "giver", friend, 1, Fate.WELCOME)));
    drill.world.runForMs(3000);
    drill.region("west").destroy();
    drill.declareLost("west");
    drill.restore("east", backup);

    confirm("east", Requests.give("giver", new Gift(2, "giver", friend, 1, Fate.WELCOME)));
    drill.world.runForMs(5000);

    assertThat(Versions.updatesIn(confirm("south", Requests.books(friend)))).isEqualTo(2);
  }

  @Test
  void anOverdueDeletionDoesNotSendItsLastLettersAgain(@TempDir Path folder) {
    confirm("east", ArchiveRef.Requests.mend("archive").withMoveHere());
    confirm("west", Requests.close("overdue", 60_000));
    confirm("west", Requests.close("not-yet-due", 300_000));
    BackupFolder backup = drill.backUp(folder, "west");
    drill.world.runForMs(90_000);
    assertThat(Versions.updatesIn(confirm("east", ArchiveRef.Requests.contents("archive"))))
        .isEqualTo(2);

    drill.region("west").destroy();
    drill.declareLost("west");
    drill.restore("east", backup);
    drill.region("east").nodes().forEach(SimNode::crash);
    drill.region("east").nodes().forEach(SimNode::start);
    drill.world.runForMs(400_000);

    assertThat(drill.call("east", Requests.books("overdue")))
        .hasExactlyElementsOfTypes(Answer.Rejected.class);
    assertThat(Versions.updatesIn(confirm("east", ArchiveRef.Requests.contents("archive"))))
        .isEqualTo(3);
    assertThat(drill.region("east").nodes().stream().mapToLong(SimNode::deadLetters).sum()).isOne();
  }

  @Test
  void aBackupHoldsDeadLetters(@TempDir Path folder) {
    confirm("east", ArchiveRef.Requests.contents("archive").withMoveHere());
    confirm("west", Requests.give("giver", new Gift(1, "giver", "friend", 1, Fate.CURSED)));
    drill.world.runForMs(5000);
    BackupFolder backup = drill.backUp(folder, "west");
    drill.region("west").destroy();
    drill.declareLost("west");

    drill.restore("east", backup);

    assertThat(drill.region("east").nodes().stream().mapToLong(SimNode::deadLetters).sum())
        .isEqualTo(1);
  }

  @Test
  void aSharedActorsOverdueReminderIsSetAsideToo(@TempDir Path folder) {
    Plan plan = new Plan(1, "wake", 60_000, true);
    drill.call("west", MultiTraderRef.Requests.plan("guild-multi", plan));
    drill.world.runForMs(3000);
    BackupFolder backup = drill.backUp(folder, "west");
    drill.world.runForMs(60_000);
    drill.region("west").destroy();
    drill.declareLost("west");

    drill.restore("east", backup);
    drill.region("east").nodes().forEach(SimNode::crash);
    drill.region("east").nodes().forEach(SimNode::start);
    drill.world.runForMs(20_000);

    assertThat(drill.region("east").nodes().stream().mapToLong(SimNode::deadLetters).sum()).isOne();
    Request books = MultiTraderRef.Requests.books("guild-multi").withView(View.LATEST);
    assertThat(Versions.updatesIn(confirm("south", books))).isOne();
  }

  private Answer.Confirmed confirm(String region, Request request) {
    List<Answer> answers = drill.call(region, request);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    return (Answer.Confirmed) answers.getFirst();
  }
}
