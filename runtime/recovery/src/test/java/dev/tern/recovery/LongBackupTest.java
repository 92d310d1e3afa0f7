package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.market.Books.Fate;
import dev.tern.testkit.market.Books.Gift;
import dev.tern.testkit.market.Market;
import dev.tern.testkit.market.MultiTraderRef;
import dev.tern.testkit.market.SingleTraderRef;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup that takes long must end, and cost the calls of that time nothing but time. */
final class LongBackupTest {
  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  @TempDir Path parent;

  @Test
  void aCommandThatIsKeptBusyByItsDiskStillRenewsItsViews() {
    drill.await(drill.beginBackup(slowFolder(100)));

    assertThat(drill.backupProgress).noneMatch(it -> it.startsWith("Beginning again"));
  }

  @Test
  void aSharedActorWhoseLettersWouldFillItsOutboxLosesNoUpdate() {
    drill.cluster.deployUnchecked(new Catalog(Market.TYPES));
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    drill.call("west", MultiTraderRef.Requests.books("guild"));
    BackupFolder folder = slowFolder(40);
    CompletableFuture<BackupManifest> backup = drill.beginBackup(folder);
    assertThat(drill.world.runUntil(() -> Files.exists(folder.path()), 5000)).isTrue();

    List<List<Answer>> answers = new ArrayList<>();
    for (int tag = 0; tag < 40; tag++) {
      // With its two fallbacks, each letter takes a twelfth of the room.
      Gift gift = new Gift(tag, "x".repeat(28_000), "friend", 1, Fate.WELCOME);
      answers.add(
          drill.call(tag % 2 == 0 ? "west" : "south", MultiTraderRef.Requests.give("guild", gift)));
      drill.world.runForMs(100);
    }
    assertThat(backup).isNotDone();
    drill.await(backup);
    drill.world.runForMs(20_000);

    assertThat(answers).extracting(List::getLast).hasOnlyElementsOfType(Answer.Confirmed.class);
    Answer friend = drill.call("west", SingleTraderRef.Requests.books("friend")).getFirst();
    assertThat(((Answer.Confirmed) friend).version()).isEqualTo(answers.size());
  }

  /** Each file that is written holds the command's one thread up for so long. */
  private BackupFolder slowFolder(int writeMs) {
    Path path = parent.resolve("backup");
    BackupFiles disk = new DiskBackupFiles(path);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("write")) {
            drill.operator.work(writeMs);
          }
          return method.invoke(disk, arguments);
        };
    Class<?>[] kind = {BackupFiles.class};
    return new BackupFolder(
        path,
        (BackupFiles) Proxy.newProxyInstance(BackupFiles.class.getClassLoader(), kind, handler));
  }
}
