package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.Sighting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The last {@link Sighting} of each other member. A disk cannot tell that it is an old copy, but
 * whoever saw it later can. The file may lag, and one that is missing or unreadable says nothing.
 */
final class Sightings {
  private final NoteFile file;
  private volatile List<Sighting> latest;
  private volatile List<Sighting> saved;

  Sightings(Path folder) {
    file = new NoteFile(folder, "sightings");
    saved = file.read(in -> in.readList(Sighting::read), List.of());
    latest = saved;
  }

  List<Sighting> latest() {
    return latest;
  }

  /** Takes a sighting in the place of the last, and forgets those who are members no more. */
  void note(Sighting fresh, Set<Address> members) {
    Stream<Sighting> others = latest().stream().filter(it -> !it.member().equals(fresh.member()));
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
    List<Sighting> now = latest;
    if (!saved.equals(now)) {
      file.write(out -> out.writeList(now, Sighting::write));
      saved = now;
    }
  }
}
