package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;

/**
 * One founding of a cluster.
 *
 * @param id drawn at random; it also identifies the directory's group
 * @param founders the directory's first members
 */
public record ClusterIdentity(long id, List<FoundingDisk> founders) {
  static ClusterIdentity read(Input in) {
    return new ClusterIdentity(in.readLong(), in.readList(FoundingDisk::read));
  }

  void write(Output out) {
    out.writeLong(id).writeList(founders, FoundingDisk::write);
  }
}
