package dev.tern.simulator.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One disk, which outlives the processes that mount it. As in a journaling file system, changes of
 * names become durable in order: fsyncing a folder commits all up to the last one in that folder.
 */
public final class SimDisk {
  /** What the disk refuses. */
  public enum Condition {
    SOUND,
    /** Nothing can be created or grow. */
    FULL,
    /** Every write and fsync fails. */
    READ_ONLY,
    /** Reads fail too. */
    DEAD
  }

  private record NameChange(Inode.Folder one, Inode.Folder other, Runnable undo) {}

  final Inode.Folder root;
  private final List<NameChange> uncommitted = new ArrayList<>();
  private Condition condition = Condition.SOUND;
  private @Nullable Mount mount;
  private int changesToCrash;
  private boolean syncsFail;
  private Runnable crash = () -> {};

  public SimDisk() {
    this(new Inode.Folder());
  }

  private SimDisk(Inode.Folder root) {
    this.root = root;
  }

  /** Gives a new process the disk's root. Whoever had the disk before can no longer reach it. */
  public Path mount() {
    unmount();
    mount = new Mount(this);
    return mount.getPath("/");
  }

  public void unmount() {
    changesToCrash = 0;
    if (mount != null) {
      mount.close();
      mount = null;
    }
  }

  /** A sound disk that holds what this one does now. */
  public SimDisk copy() {
    return new SimDisk(root.copy(new IdentityHashMap<>()));
  }

  /** As {@link #copy}, but made file by file, so that each is created anew. */
  public SimDisk copyOfFiles() {
    SimDisk copy = copy();
    copy.inodes().values().forEach(file -> file.createdMs++);
    return copy;
  }

  public Condition condition() {
    return condition;
  }

  public void setCondition(Condition next) {
    condition = next;
  }

  /** While they fail, what a file's fsync should have written is read back until a power cut. */
  public void failSyncs(boolean failing) {
    syncsFail = failing;
  }

  /** Runs {@code ending} in place of a later write, fsync or change of names, counting from 1. */
  public void crashAt(int changes, Runnable ending) {
    changesToCrash = changes;
    crash = ending;
  }

  /** Returns whether anything had not been fsynced. */
  public boolean losePower(RandomGenerator random) {
    unmount();
    int kept = random.nextInt(uncommitted.size() + 1);
    boolean unsynced = kept < uncommitted.size();
    uncommitted.subList(kept, uncommitted.size()).reversed().forEach(it -> it.undo().run());
    uncommitted.clear();
    for (Inode.File file : inodes().values()) {
      unsynced |= file.losePower(random);
    }
    return unsynced;
  }

  /** The content of every file, by its path. It must not be changed. */
  public NavigableMap<String, byte[]> files() {
    NavigableMap<String, byte[]> files = new TreeMap<>();
    inodes().forEach((path, file) -> files.put(path, file.bytes));
    return files;
  }

  public void flip(String path, int bit) {
    Objects.requireNonNull(inodes().get(path), path).flip(bit);
  }

  /** Makes every read of the sector that holds a byte fail, until that sector is written. */
  public void spoilSector(String path, int at) {
    Objects.requireNonNull(inodes().get(path), path).spoilSector(at);
  }

  private Map<String, Inode.File> inodes() {
    Map<String, Inode.File> files = new TreeMap<>();
    collect("", root, files);
    return files;
  }

  private static void collect(String path, Inode inode, Map<String, Inode.File> files) {
    switch (inode) {
      case Inode.File file -> files.put(path, file);
      case Inode.Folder folder ->
          folder.names.forEach((name, child) -> collect(path + "/" + name, child, files));
    }
  }

  void beforeRead() throws IOException {
    if (condition == Condition.DEAD) {
      throw new IOException("Input/output error");
    }
  }

  void beforeChange(boolean takesRoom) throws IOException {
    if (changesToCrash > 0 && --changesToCrash == 0) {
      unmount();
      crash.run();
      throw new IOException("the process has ended");
    }
    if (condition == Condition.FULL ? takesRoom : condition != Condition.SOUND) {
      throw new IOException(
          condition == Condition.FULL ? "No space left on device" : "Input/output error");
    }
  }

  /** Gives a name to an inode, or with null takes it away. */
  void name(Inode.Folder folder, String name, @Nullable Inode inode) {
    uncommitted.add(new NameChange(folder, folder, set(folder, name, inode)));
  }

  void rename(Inode.Folder from, String oldName, Inode.Folder to, String newName) {
    Inode moved = from.names.get(oldName);
    Runnable putBack = set(from, oldName, null);
    Runnable takeAway = set(to, newName, moved);
    Runnable undo =
        () -> {
          takeAway.run();
          putBack.run();
        };
    uncommitted.add(new NameChange(from, to, undo));
  }

  private static Runnable set(Inode.Folder folder, String name, @Nullable Inode inode) {
    Inode before = inode == null ? folder.names.remove(name) : folder.names.put(name, inode);
    return () -> set(folder, name, before);
  }

  void sync(Inode.File file) throws IOException {
    if (syncsFail) {
      file.failToSync();
      throw new IOException("Input/output error");
    }
    file.sync();
  }

  void sync(Inode.Folder folder) {
    for (int last = uncommitted.size() - 1; last >= 0; last--) {
      if (uncommitted.get(last).one() == folder || uncommitted.get(last).other() == folder) {
        uncommitted.subList(0, last + 1).clear();
        return;
      }
    }
  }
}
