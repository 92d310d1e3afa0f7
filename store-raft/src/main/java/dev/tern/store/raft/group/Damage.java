package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.Position;
import dev.tern.store.raft.group.log.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What was cut out of a replica because it was damaged. It is kept until the replica has caught up,
 * in folders named after where the log had ended.
 */
final class Damage {
  private static final Logger LOG = LoggerFactory.getLogger(Damage.class);
  private static final Pattern NAME = Pattern.compile("term-([0-9]+)-index-([0-9]+)-.*");

  private final Path folder;
  private volatile Position lost = Position.NONE;

  Damage(Path folder) throws IOException {
    this.folder = folder;
    Position highest = Position.NONE;
    for (Path path : Folders.list(folder)) {
      Matcher name = NAME.matcher(path.getFileName().toString());
      if (name.matches()) {
        highest =
            highest.max(new Position(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
      }
    }
    lost = highest;
  }

  /** The furthest that the log is known to have reached before damage, or {@code NONE}. */
  Position lost() {
    return lost;
  }

  /** Durably notes the loss, and returns a folder for the remains. */
  Path admit(Position end) throws IOException {
    String name = "term-" + end.term() + "-index-" + end.index() + "-";
    int number = 0;
    while (Files.exists(folder.resolve(name + number))) {
      number++;
    }
    Path remains = Files.createDirectory(Folders.create(folder).resolve(name + number));
    Folders.sync(folder);
    lost = end.max(lost());
    LOG.warn("Setting damaged data aside in {}; the other members will replace it", remains);
    return remains;
  }

  List<Path> remains() throws IOException {
    return Folders.list(folder);
  }

  void forget() throws IOException {
    Folders.delete(folder);
    lost = Position.NONE;
  }
}
