package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.data.Erasure;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which lists of erased actors an erasure writes, under a folder of backups. */
final class BackupTreeTest {
  private final Drill drill = new Drill(1, "tern", 0, "east");
  private final long family = drill.cluster.directory().topology().family();

  @TempDir Path root;

  @Test
  void noBackupAtAnyDepthBringsAnErasedActorBack() throws IOException {
    drill.confirm("east", SingleProbeRef.Requests.append("ana", 1, 0));
    List<BackupFolder> backups =
        List.of(backUp("first"), backUp("daily/monday"), backUp("far/below/tuesday"));
    Files.createSymbolicLink(root.resolve("far/loop"), root);

    Erasure erasure = drill.erase(SingleProbeType.INSTANCE, "ana");
    BackupTree.under(root).lists(family).forEach(it -> it.add(List.of(erasure)));

    for (BackupFolder backup : backups) {
      assertThat(ErasureList.beside(backup, family).read(_ -> {})).containsExactly(erasure);
    }
  }

  @Test
  void aLinkLeadsToTheListBesideItsTarget() throws IOException {
    BackupFolder backup = backUp("elsewhere/monday");
    Files.createSymbolicLink(
        Files.createDirectory(root.resolve("links")).resolve("latest"), backup.path());

    assertThat(BackupTree.under(root.resolve("links")).lists(family))
        .extracting(it -> it.path().toRealPath())
        .containsExactly(drill.listBeside(backup).path().toRealPath());
  }

  /** A restore of that backup is refused, as long as no list pretends to be whole. */
  @Test
  void noListIsBegunBesideABackupThatHasLostItsOwn() throws IOException {
    BackupFolder kept = backUp("daily/monday");
    Files.delete(drill.listBeside(backUp("copied/monday")).path());

    assertThat(BackupTree.under(root).lists(family)).containsExactly(drill.listBeside(kept));
  }

  private BackupFolder backUp(String name) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    BackupFolder backup = drill.backUp(root.resolve(name));
    drill.listBeside(backup).addFrom(backup);
    return backup;
  }
}
