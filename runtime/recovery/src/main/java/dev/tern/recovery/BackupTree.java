package dev.tern.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All that lies under a folder of backups, at any depth, or the one backup that it is.
 *
 * @param folders those that are no backup, with the root first if that is none
 * @param backups with those that are unfinished, and any other folder that holds no further one
 */
public record BackupTree(Path root, List<Path> folders, List<Path> backups) {
  /** A file system keeps it at its root, where only the superuser may read it. */
  private static final String FILE_SYSTEMS_OWN = "lost+found";

  /** Throws if any folder cannot be read, since it may hold a backup. */
  public static BackupTree under(Path root) throws IOException {
    BackupTree tree = new BackupTree(root, new ArrayList<>(), new ArrayList<>());
    tree.walk(root, new HashSet<>());
    return tree;
  }

  private void walk(Path folder, Set<Path> above) throws IOException {
    Path real = folder.toRealPath();
    if (!above.add(real)) {
      return;
    }
    List<Path> inner;
    try (Stream<Path> all = Files.list(folder)) {
      inner =
          all.filter(it -> Files.isDirectory(it) && !it.endsWith(FILE_SYSTEMS_OWN))
              .sorted()
              .toList();
    }
    boolean finished = new BackupFolder(folder).hasManifest();
    if (!finished) {
      folders.add(folder);
    }
    if (finished || inner.isEmpty()) {
      backups.add(folder);
    }
    // A link to a backup has one list beside it, and its target another.
    if (finished && Files.isSymbolicLink(folder)) {
      backups.add(real);
    }
    for (Path each : inner) {
      walk(each, above);
    }
    above.remove(real);
  }

  /**
   * Each list of a family that a restore of one of these backups could go by. Where there is none,
   * a restore refuses, and a new list that lacked the earlier erasures would end that. So one is
   * begun only beside a backup that needs none.
   */
  public List<ErasureList> lists(long family) {
    Set<ErasureList> lists = new LinkedHashSet<>();
    for (Path folder : folders) {
      Stream.of(new ErasureList(folder.toAbsolutePath().normalize(), family))
          .filter(ErasureList::exists)
          .forEach(lists::add);
    }
    for (Path backup : backups) {
      BackupFolder folder = new BackupFolder(backup);
      ErasureList beside = ErasureList.beside(folder, family);
      if (folder.hasManifest() && (beside.exists() || ErasureList.isOlder(folder))) {
        lists.add(beside);
      }
    }

    return List.copyOf(lists);
  }

  /** Where a list is begun if there is none: beside the backup that was named, or in the folder. */
  public ErasureList firstList(long family) {
    return new ErasureList(folders.contains(root) ? root : ErasureList.parentOf(root), family);
  }
}
