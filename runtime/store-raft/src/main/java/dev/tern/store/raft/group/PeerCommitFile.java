package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.PeerCommit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The last {@link PeerCommit} of each other member. A disk cannot tell that it is an old copy, but
 * whoever saw it later can. The file may lag, and one that is missing or unreadable says nothing.
 */
final class PeerCommitFile {
  private final AdvisoryFile file;
  private volatile List<PeerCommit> latest;
  private volatile List<PeerCommit> saved;

  PeerCommitFile(Path folder) {
    file = new AdvisoryFile(folder, "sightings");
    saved = file.read(in -> in.readList(PeerCommit::read), List.of());
    latest = saved;
  }

  List<PeerCommit> latest() {
    return latest;
  }

  /** Takes a sighting in the place of the last, and forgets those who are members no more. */
  void note(PeerCommit fresh, Set<Address> members) {
    Stream<PeerCommit> others = latest().stream().filter(it -> !it.member().equals(fresh.member()));
    latest =
        Stream.concat(others, Stream.of(fresh))
            .filter(it -> members.contains(it.member()))
            .toList();
  }

  boolean areSaved() {
    return saved.equals(latest);
  }

  /** Blocks until they are durable. */
  void save() throws IOException {
    List<PeerCommit> now = latest;
    if (!saved.equals(now)) {
      file.write(out -> out.writeList(now, PeerCommit::write));
      saved = now;
    }
  }
}
