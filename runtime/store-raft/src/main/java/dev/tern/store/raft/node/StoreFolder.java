package dev.tern.store.raft.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.SetAsideFiles;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.identity.StoreIdFile;
import dev.tern.store.raft.table.AtomicFolders;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.PlacementPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's store on disk: a folder for each replica, and the last known place of every group. */
final class StoreFolder {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);

  private final Path root;
  private final Path layout;

  StoreFolder(Path root) throws IOException {
    this.root = DurableFolders.create(root);
    layout = root.resolve("layout");
  }

  Path of(int group) {
    return root.resolve(GroupView.nameOf(group));
  }

  boolean holds(int group) {
    return Files.isDirectory(of(group));
  }

  /** Whether the group has been seen to exist. Then this disk must never found it. */
  boolean founded(int group) {
    return Files.exists(foundedMark(group));
  }

  /** Notes that the group exists, and which founding its replica here belongs to. */
  void markFounded(int group, long identity) throws IOException {
    touch(foundedMark(group));
    touch(of(group).resolve(StoreIdFile.nameFor(identity)));
  }

  boolean has(String name) {
    return Files.exists(root.resolve(name));
  }

  <T> Optional<T> readNote(String name, Function<Input, T> reader) {
    return read(root.resolve(name), reader.andThen(Optional::of), Optional.empty());
  }

  void writeNote(String name, Consumer<Output> content) throws IOException {
    write(root.resolve(name), content);
  }

  /** Whether the replica's folder was brought here from another store or cluster. */
  boolean isForeign(int group, long identity) throws IOException {
    return isForeign(of(group), identity);
  }

  static boolean isForeign(Path replica, long identity) throws IOException {
    return DurableFolders.list(replica).stream()
        .map(path -> path.getFileName().toString())
        .anyMatch(name -> StoreIdFile.isForeign(name, identity));
  }

  /**
   * Deletes a replica that its group, now in a term, has replaced. Only its own log shows that this
   * is the group that it was in, and not one that has gone on from older disks.
   */
  void retire(int group, long term, boolean sawItsRemoval) throws IOException {
    touch(foundedMark(group));
    if (sawItsRemoval) {
      SetAsideFiles.keepLastCopies(of(group), term);
    } else {
      SetAsideFiles.keepUnlessEmpty(of(group));
    }
    AtomicFolders.delete(of(group));
  }

  List<PlacementPlan> readLayout() {
    return read(layout, in -> in.readList(PlacementPlan::read), List.of());
  }

  void writeLayout(List<PlacementPlan> plans) throws IOException {
    write(layout, out -> out.writeList(plans, PlacementPlan::write));
  }

  /** A file that is missing or damaged counts as empty, as it would on an emptied disk. */
  private static <T> T read(Path path, Function<Input, T> reader, T empty) {
    if (!Files.exists(path)) {
      return empty;
    }
    try {
      Input file = new Input(Files.readAllBytes(path));
      if (file.remaining() == 0) {
        return empty;
      }
      byte[] body = file.readBytes();
      if (file.readInt() != checksum(body)) {
        throw new Malformed("its checksum is wrong");
      }
      return reader.apply(new Input(body));
    } catch (IOException | Malformed e) {
      LOG.warn("Ignoring {} ({}); the node will learn it from the others", path, e.getMessage());
      return empty;
    }
  }

  private void write(Path path, Consumer<Output> content) throws IOException {
    Output out = new Output();
    content.accept(out);
    byte[] body = out.toBytes();
    Path staged = root.resolve(path.getFileName() + ".new");
    DurableFolders.sync(
        Files.write(staged, new Output().writeBytes(body).writeInt(checksum(body)).toBytes()));
    Files.move(staged, path, ATOMIC_MOVE);
    DurableFolders.sync(root);
  }

  private Path foundedMark(int group) {
    return root.resolve(GroupView.nameOf(group) + ".founded");
  }

  private static void touch(Path mark) throws IOException {
    if (!Files.exists(mark)) {
      Files.createFile(mark);
      DurableFolders.sync(Objects.requireNonNull(mark.getParent()));
    }
  }

  private static int checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
