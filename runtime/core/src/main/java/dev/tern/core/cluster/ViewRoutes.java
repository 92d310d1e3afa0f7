package dev.tern.core.cluster;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Routes that are read off a {@link ClusterView}. How the chart is kept fresh is a subclass's
 * affair.
 */
abstract sealed class ViewRoutes implements Routes permits Membership, RemoteRoutes {
  final ClusterView chart =
      new ClusterView(
          before -> {
            chartChanged(before);
            tellListeners();
          });

  private final List<Runnable> listeners = new ArrayList<>();

  @Override
  public int region() {
    return chart.region();
  }

  @Override
  public Topology topology() {
    return chart.topology();
  }

  @Override
  public @Nullable Address owner(int shard) {
    return chart.assignment().ownerAddress(shard);
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Runs at each change of the chart, before the listeners do. */
  abstract void chartChanged(ViewVersion before);

  final void tellListeners() {
    listeners.forEach(Runnable::run);
  }
}
