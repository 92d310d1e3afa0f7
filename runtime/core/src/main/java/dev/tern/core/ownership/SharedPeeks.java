package dev.tern.core.ownership;

import dev.tern.core.directory.Claim;
import dev.tern.core.port.Result;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostContext;
import dev.tern.core.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Lets the queries of one absent name share peeks, each of which is written to the directory's log.
 * A query never joins one that is under way, since that may have been answered before it began.
 */
final class SharedPeeks {
  /** To wait for the end of a distant one would take up half of a call's time. */
  private static final long MOST_WAIT_MS = 50;

  private final OwnershipRecord home;
  private final Shard shard;
  private final BiConsumer<CallAttempt, Result<Claim>> then;
  private final List<CallAttempt> next = new ArrayList<>(1);
  private int underWay;

  SharedPeeks(OwnershipRecord home, Shard shard, BiConsumer<CallAttempt, Result<Claim>> then) {
    this.home = home;
    this.shard = shard;
    this.then = then;
  }

  void add(CallAttempt query) {
    next.add(query);
    if (underWay == 0) {
      peek();
    } else if (next.size() == 1) {
      shard.schedule(MOST_WAIT_MS, home.pinned(this::peek));
    }
  }

  private void peek() {
    if (next.isEmpty()) {
      return;
    }
    List<CallAttempt> queries = List.copyOf(next);
    next.clear();
    underWay++;
    Consumer<Result<Claim>> tell =
        home.<Result<Claim>>pinned(
            result -> {
              underWay--;
              queries.forEach(it -> then.accept(it, result));
              if (underWay == 0) {
                peek();
              }
            });
    HostContext host = shard.host();
    host.directory().peek(home.id(), host.cluster().region(), host.ofClaims().watch(tell));
  }
}
