package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What was cut out of a replica because it was damaged, in folders named after where the log had
 * ended. Once the replica has caught up, each is deleted if the group is known to have all that it
 * held, and otherwise kept for an operator.
 */
final class DamagedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedFiles.class);
  private static final Pattern NAME = Pattern.compile("term-([0-9]+)-index-([0-9]+)-.*");

  private final Path replica;
  private final Path folder;
  private volatile LogPosition lost = LogPosition.NONE;

  DamagedFiles(Path replica) throws IOException {
    this.folder = replica.resolve(SetAsideFiles.DAMAGED);
    this.replica = replica;
    LogPosition highest = LogPosition.NONE;
    for (Path path : DurableFolders.list(folder)) {
      highest = highest.max(endOf(path));
    }
    lost = highest;
  }

  /** The furthest that the log is known to have reached before damage, or {@code NONE}. */
  LogPosition lost() {
    return lost;
  }

  /** Durably notes the loss, and returns a folder for the remains. */
  Path admit(LogPosition end) throws IOException {
    String name = "term-" + end.term() + "-index-" + end.index() + "-";
    int number = 0;
    while (!DurableFolders.list(folder.resolve(name + number)).isEmpty()) {
      number++;
    }
    Path remains = DurableFolders.create(folder.resolve(name + number));
    DurableFolders.sync(folder);
    lost = end.max(lost());
    LOG.warn("Setting damaged data aside in {}; the other members will replace it", remains);
    return remains;
  }

  List<Path> remains() throws IOException {
    return DurableFolders.list(folder);
  }

  /** The folders in which segments of the log may have been set aside. */
  List<Path> logs() throws IOException {
    return remains().stream()
        .flatMap(it -> Stream.of(it, it.resolve(ReplicaStorage.LOG_FOLDER)))
        .toList();
  }

  /** The machines that were set aside when the log had gone beyond a position. */
  List<Path> machinesBeyond(LogPosition end) throws IOException {
    return remains().stream()
        .filter(it -> !end.reaches(endOf(it)))
        .map(it -> it.resolve(ReplicaStorage.MACHINE_FOLDER))
        .filter(Files::isDirectory)
        .toList();
  }

  /** Whether a part of the replica was set aside when its log had ended at this position. */
  boolean holds(LogPosition end, Path part) throws IOException {
    return remains().stream()
        .anyMatch(it -> endOf(it).equals(end) && Files.exists(it.resolve(part.getFileName())));
  }

  /**
   * @param superseded whether the group has all that a log which ended there had confirmed
   */
  void forget(Predicate<LogPosition> superseded) throws IOException {
    for (Path remains : remains()) {
      if (superseded.test(endOf(remains))) {
        DurableFolders.delete(remains);
      } else {
        SetAsideFiles.keep(replica, remains);
      }
    }
    DurableFolders.delete(folder);
    DurableFolders.sync(replica); // Or a power cut would make this disk count as damaged again.
    lost = LogPosition.NONE;
  }

  private static LogPosition endOf(Path remains) {
    Matcher name = NAME.matcher(remains.getFileName().toString());
    return name.matches()
        ? new LogPosition(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))
        : LogPosition.NONE;
  }
}
