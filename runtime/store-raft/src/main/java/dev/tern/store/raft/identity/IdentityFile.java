package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A disk's identity, kept twice so that damage to one copy costs nothing. Every method blocks. */
final class IdentityFile {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityFile.class);

  private final Path folder;
  private final List<Path> copies;

  IdentityFile(Path folder) throws IOException {
    this.folder = DurableFolders.create(folder);
    copies = copiesIn(folder);
  }

  private static List<Path> copiesIn(Path folder) {
    return List.of(folder.resolve("identity"), folder.resolve("identity.copy"));
  }

  /** The store that a sound copy names. It only reads. */
  static Optional<StoreIdentity> storeIn(Path folder) {
    return copiesIn(folder).stream()
        .flatMap(copy -> read(copy).map(DiskIdentity::store).stream())
        .findFirst();
  }

  /** Reads the identity. A disk that has none, or has lost it, becomes a new and empty one. */
  DiskIdentity open(RandomGenerator random) throws IOException {
    List<DiskIdentity> sound = copies.stream().flatMap(copy -> read(copy).stream()).toList();
    // A crash between the two writes leaves the second copy blank.
    DiskIdentity found = sound.stream().filter(it -> it.store() != null).findFirst().orElse(null);
    if (found != null) {
      if (!sound.equals(List.of(found, found))) {
        repair(found);
      }
      return found;
    }
    requireAccess();
    UnidentifiedReplicas replicas = new UnidentifiedReplicas(folder);
    boolean used = replicas.exist();
    if (used) {
      LOG.warn(
          "Setting aside replicas that no sound file 'identity' names. They are kept in {}, and taken back if they are of the store that the neighbours name. Check the disk",
          replicas.setAside());
    }
    // A blank copy may have outlived the other. Its id may be a founder's, which would found again.
    DiskIdentity blank =
        used || sound.isEmpty() ? new DiskIdentity(random.nextLong(), null) : sound.getFirst();
    write(blank);
    return blank;
  }

  void write(DiskIdentity identity) throws IOException {
    Output body = new Output();
    identity.write(body);
    byte[] bytes = body.toBytes();
    byte[] sealed = new Output().writeBytes(bytes).writeInt(checksum(bytes)).toBytes();
    Path staged = folder.resolve("identity.new");
    for (Path copy : copies) {
      DurableFolders.sync(Files.write(staged, sealed));
      Files.move(staged, copy, StandardCopyOption.ATOMIC_MOVE);
      DurableFolders.sync(folder);
    }
  }

  /** A file that this process cannot open, as for lack of descriptors, is not damaged. */
  private void requireAccess() {
    for (Path copy : copies) {
      try {
        Files.newInputStream(copy).close();
      } catch (NoSuchFileException _) {
        // That is how a new disk looks.
      } catch (IOException e) {
        throw new IdentityMismatch(
            "cannot read "
                + copy
                + "; check its owner and permissions, and the limit on open files ("
                + e
                + ")");
      }
    }
  }

  /** A full disk must not keep a node from starting that knows who it is. */
  private void repair(DiskIdentity identity) {
    try {
      write(identity);
    } catch (IOException e) {
      LOG.warn("Could not mend the identity in {}; check the disk", folder, e);
    }
  }

  private static Optional<DiskIdentity> read(Path copy) {
    try {
      Input file = new Input(Files.readAllBytes(copy));
      byte[] body = file.readBytes();
      if (file.readInt() != checksum(body)) {
        throw new Malformed("its checksum is wrong");
      }
      return Optional.of(DiskIdentity.read(new Input(body)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException | Malformed e) {
      LOG.warn("{} is damaged ({})", copy, e.getMessage());
      return Optional.empty();
    }
  }

  private static int checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
