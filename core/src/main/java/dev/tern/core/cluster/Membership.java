package dev.tern.core.cluster;

import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Result;
import dev.tern.core.store.Store;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One host's part in its region. Every method must be called on the host's loop. Signatures only,
 * so far.
 */
public final class Membership implements Cluster {
  public Membership(
      Loop loop, Network network, Store store, Directory directory, MembershipSettings settings) {}

  /** Joins the region and starts to direct the tenant. */
  public void start(Tenant tenant) {
    throw new UnsupportedOperationException();
  }

  /**
   * Gives this host's shards to others and takes no more. {@code done} runs within a few seconds.
   */
  public void drain(Runnable done) {
    throw new UnsupportedOperationException();
  }

  /**
   * Whether the region has joined, and this host is in it, not draining, and serves all its shards.
   */
  public boolean ready() {
    throw new UnsupportedOperationException();
  }

  public MembershipStatus status() {
    throw new UnsupportedOperationException();
  }

  /**
   * Marks this region as leaving; harmless if repeated. It has left once the topology says so.
   *
   * @param heir the name of the region to inherit, or null for the nearest
   */
  public void requestLeave(@Nullable String heir, Consumer<Result<Topology>> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int region() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Topology topology() {
    throw new UnsupportedOperationException();
  }

  @Override
  public @Nullable Address owner(int shard) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void doubt(int shard) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onChange(Runnable listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public @Nullable Peer owner(int region, int shard) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long silenceMs(int region, int shard) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isolated() {
    throw new UnsupportedOperationException();
  }
}
