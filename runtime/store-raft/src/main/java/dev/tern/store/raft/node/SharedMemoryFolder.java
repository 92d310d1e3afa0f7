package dev.tern.store.raft.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.store.raft.group.MachineMemory;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store's {@link MachineMemory} on Linux: mapped files in {@code /dev/shm/tern-UID}. Beside each
 * is a link to the store's folder, by which the pages of deleted stores are found and removed.
 */
public final class SharedMemoryFolder implements MachineMemory {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMemoryFolder.class);
  private static final Path MOUNT = Path.of("/dev/shm");
  private static final String LINK = ".store";
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  private final Path store;
  private final Map<String, FileChannel> locked = new HashMap<>();

  SharedMemoryFolder(Path store) {
    this.store = store.toAbsolutePath().normalize();
    deletePagesOf(Files::notExists);
  }

  /** Loses what a power cut would, for every store under a folder. */
  public static void forget(Path dataDir) {
    deletePagesOf(store -> store.startsWith(dataDir.toAbsolutePath().normalize()));
  }

  @Override
  public ByteBuffer open(String name) {
    try {
      Path page = page(name);
      if (!Files.isSymbolicLink(linkOf(page))) {
        Files.createSymbolicLink(linkOf(page), store);
      }
      FileChannel file = FileChannel.open(page, CREATE, READ, WRITE);
      locked.put(name, file);
      if (file.tryLock() == null) {
        throw new IOException("another process has " + page);
      }
      // Written out, since a store to a hole would fail once the file system is full.
      while (file.size() < PAGE_BYTES) {
        file.write(ByteBuffer.allocate(PAGE_BYTES - (int) file.size()), file.size());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, PAGE_BYTES);
    } catch (IOException | OverlappingFileLockException e) {
      LOG.warn(
          "{} cannot be used ({}), so after a crash this node's replicas wait for all their members",
          MOUNT,
          e.toString());
      delete(name);
      return NONE.open(name);
    }
  }

  @Override
  public void release(String name) {
    try {
      if (locked.remove(name) instanceof FileChannel file) {
        file.close();
      }
    } catch (IOException e) {
      LOG.debug("The page {} was not released", name, e);
    }
  }

  @Override
  public void delete(String name) {
    try (FileChannel _ = locked.remove(name)) {
      deletePage(page(name));
    } catch (IOException e) {
      LOG.debug("The page {} was not deleted", name, e);
    }
  }

  private Path page(String name) throws IOException {
    return folder().resolve(UUID.nameUUIDFromBytes(store.toString().getBytes(UTF_8)) + "." + name);
  }

  private static Path linkOf(Path page) {
    return Path.of(page + LINK);
  }

  private static void deletePage(Path page) throws IOException {
    Files.deleteIfExists(page);
    Files.deleteIfExists(linkOf(page));
  }

  private static void deletePagesOf(Predicate<Path> stores) {
    try {
      for (Path page : DurableFolders.list(folder())) {
        if (Files.isSymbolicLink(linkOf(page))
            && stores.test(Files.readSymbolicLink(linkOf(page)))) {
          deletePage(page);
        }
      }
    } catch (IOException e) {
      LOG.debug("Pages in {} were not deleted", MOUNT, e);
    }
  }

  private static Path folder() throws IOException {
    if (!Files.getFileStore(MOUNT).type().equals("tmpfs")) {
      throw new IOException("it is not in memory");
    }
    Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path folder = MOUNT.resolve("tern-" + user);
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(PRIVATE));
    if (!Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS).equals(user)
        || !Files.getPosixFilePermissions(folder, NOFOLLOW_LINKS).equals(PRIVATE)) {
      throw new IOException("other users may write to " + folder);
    }
    return folder;
  }
}
