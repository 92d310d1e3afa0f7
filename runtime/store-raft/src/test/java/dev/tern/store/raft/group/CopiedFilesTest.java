package dev.tern.store.raft.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiedFilesTest {
  @TempDir Path replica;
  private CopiedFiles files;

  @BeforeEach
  void open() {
    files = new CopiedFiles(replica);
  }

  @Test
  void aFileOfItsOwnSnapshotIsLinkedOnlyIfItsChecksumIsTheSame() throws IOException {
    SnapshotManifest own = snapshot(1, Map.of("1.sst", "shared", "2.sst", "its own"));
    Map<String, String> theirs = Map.of("1.sst", "shared", "2.sst", "the leader's");

    files.aimAt(snapshot(2, theirs), own, replica);

    assertThat(copy(theirs)).containsExactly("2.sst");
    assertThat(contents()).isEqualTo(theirs);
    assertThat(filesOf(1).resolve("2.sst")).hasContent("its own");
  }

  @Test
  void ofAReplacedSnapshotItKeepsWhatTheNextHasToo() throws IOException {
    Map<String, String> first = Map.of("1.sst", "kept", "2.sst", "merged", "CURRENT", "one");
    Map<String, String> next = Map.of("1.sst", "kept", "3.sst", "new", "CURRENT", "two");
    files.aimAt(snapshot(1, first), null, replica);
    copy(first);

    files.aimAt(snapshot(2, next), null, replica);

    assertThat(copy(next)).containsExactly("3.sst", "CURRENT");
    assertThat(contents()).isEqualTo(next);
  }

  @Test
  void aDamagedFileIsCopiedAgainFromItsStart() throws IOException {
    Map<String, String> theirs = Map.of("1.sst", "sound");
    SnapshotManifest snapshot = snapshot(1, theirs);
    files.aimAt(snapshot, null, replica);

    assertThatThrownBy(() -> copy(Map.of("1.sst", "rotten, and longer")))
        .hasMessageContaining("damaged");

    files.aimAt(snapshot, null, replica);
    copy(theirs);
    assertThat(contents()).isEqualTo(theirs);
  }

  /** Each file comes in two chunks. Returns the names that were asked for. */
  private List<String> copy(Map<String, String> source) throws IOException {
    List<String> names = new ArrayList<>();
    while (files.wanted() instanceof SnapshotPiece.Wanted wanted) {
      String text = source.getOrDefault(wanted.name(), "");
      boolean last = wanted.offset() > 0;
      String part = last ? text.substring((int) wanted.offset()) : text.substring(0, 2);
      files.add(new SnapshotPiece.Chunk(part.getBytes(UTF_8), last));
      if (last) {
        names.add(wanted.name());
      }
    }
    return names;
  }

  private Map<String, String> contents() throws IOException {
    Map<String, String> found = new HashMap<>();
    for (Path file : DurableFolders.list(files.folder())) {
      found.put(file.getFileName().toString(), Files.readString(file));
    }
    return found;
  }

  private SnapshotManifest snapshot(long index, Map<String, String> texts) throws IOException {
    Map<String, Integer> checksums = new HashMap<>();
    Path folder = Files.createDirectories(filesOf(index));
    for (Map.Entry<String, String> text : texts.entrySet()) {
      Path file = Files.writeString(folder.resolve(text.getKey()), text.getValue());
      checksums.put(text.getKey(), SnapshotManifest.checksum(file));
    }
    SnapshotMeta meta =
        SnapshotMeta.newBuilder().setLastIncludedIndex(index).setLastIncludedTerm(1).build();
    return new SnapshotManifest(meta, checksums, 100, index);
  }

  private Path filesOf(long index) {
    return SnapshotManifest.machineFiles(SnapshotManifest.folder(replica, index));
  }
}
