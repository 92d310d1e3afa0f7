package dev.tern.testkit.simulation;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.UpdateStream;
import dev.tern.core.port.Address;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.invariant.Violation;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes reads, and checks two things of each. A client's confirmed view is never behind anything
 * that it had been told. And a copy, whichever host has it, is never behind a verdict that it gave:
 * this is judged on each attempt, since a client would hide the answer.
 */
final class MonotonicReads {
  /** {@code region} is the id of the region whose copy gave a verdict, or 0 for all answers. */
  private record Source(String client, ProbedActor subject, int region) {}

  /** A client itself, or one of the sockets whose calls it passes on. */
  record Reader(SimClient client, @Nullable UpdateStream socket) {
    private String name() {
      return client.process().name() + (socket == null ? "" : " socket " + socket.id());
    }

    private void call(Request query, Consumer<Answer> listener) {
      if (socket == null) {
        client.caller().call(query, listener);
      } else {
        client.caller().call(query, socket, listener);
      }
    }
  }

  private record Read(SimClient client, Source copy, long leastVersion) {}

  private final Map<Source, Long> highest = new HashMap<>();
  private final IdentityHashMap<Request, Read> open = new IdentityHashMap<>();
  private @Nullable String broken;

  /** {@code region} is 0 unless that region's copy gave the version, as a verdict. */
  void told(Reader reader, ProbedActor subject, long version, int region) {
    highest.merge(new Source(reader.name(), subject, 0), version, Math::max);
    highest.merge(new Source(reader.name(), subject, region), version, Math::max);
  }

  void read(Reader reader, ProbedActor subject, Request query) {
    SimClient client = reader.client();
    Source copy = new Source(reader.name(), subject, client.regionId());
    open.put(query, new Read(client, copy, highest.getOrDefault(copy, 0L)));
    long told = highest.getOrDefault(new Source(copy.client(), subject, 0), 0L);
    reader.call(
        query,
        answer -> {
          open.remove(query);
          if (answer instanceof Answer.Confirmed it) {
            if (it.version() < told && query.view() != View.TENTATIVE) {
              note("%s was told version %d, and then shown %s".formatted(copy, told, it));
            }
            told(reader, subject, it.version(), 0);
          }
        });
  }

  void attemptEnded(Request request, Address host, long latencyNanos, @Nullable Answer answer) {
    if (open.get(request) instanceof Read read
        && read.client().regionId() == read.copy().region()
        && answer instanceof Answer.Confirmed it
        && it.version() < read.leastVersion()) {
      note(
          "%s had a verdict at version %d, and then %s answered %s"
              .formatted(read.copy(), read.leastVersion(), host, it));
    }
  }

  void check() {
    if (broken != null) {
      throw new Violation("MonotonicReads", broken);
    }
  }

  private void note(String evidence) {
    broken = broken == null ? evidence : broken;
  }
}
