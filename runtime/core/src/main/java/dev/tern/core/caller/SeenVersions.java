package dev.tern.core.caller;

import dev.tern.api.View;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.directory.Topology;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The highest version that one Java client or one WebSocket has been told, for each of the
 * multi-instance actors that it has called last. Its later queries must not be shown less.
 */
final class SeenVersions {
  private record Name(int type, String key) {}

  /** What is known of one actor. */
  static final class Seen {
    private long version;

    long version() {
      return version;
    }

    /** The listener to give a call, so that its answers count from then on. */
    Consumer<Answer> observing(Request request, Consumer<Answer> listener) {
      boolean exact =
          request.method().kind() == ActorMethod.Kind.QUERY && request.view() != View.TENTATIVE;
      long before = exact ? version : 0;
      return answer -> {
        if (AnswerCodec.basisOf(answer) instanceof Answer.Basis it) {
          // Only the sequencer gives such a query less, and only after it was restored.
          version = it.version() < before ? it.version() : Math.max(version, it.version());
        }
        listener.accept(answer);
      };
    }
  }

  /** The least recently called first. */
  private final LinkedHashMap<Name, Seen> byActor = new LinkedHashMap<>(2, 0.75f, true);

  /** What tasks have told, by an actor's digest, until that is next called. The oldest first. */
  private final LinkedHashMap<Long, Long> toldByTasks = new LinkedHashMap<>(2, 0.75f, true);

  private final int mostActors;
  private Topology topology = Topology.EMPTY;

  SeenVersions(int mostActors) {
    this.mostActors = mostActors;
  }

  /** The listener to give a task, whose answer tells of the other actors that it has updated. */
  Consumer<Answer> observingTask(Topology now, Consumer<Answer> listener) {
    follow(now);
    return answer -> {
      if (isOfSamePast(now)) {
        note(AnswerCodec.sharedVersionsOf(answer));
      }
      listener.accept(answer);
    };
  }

  /** Takes what tasks have told the same client over an earlier socket. */
  void learn(Topology now, Map<Long, Long> versions) {
    follow(now);
    note(versions);
  }

  private void note(Map<Long, Long> versions) {
    versions.forEach((actor, version) -> toldByTasks.merge(actor, version, Math::max));
    while (toldByTasks.size() > mostActors) {
      toldByTasks.pollFirstEntry();
    }
  }

  private boolean isOfSamePast(Topology other) {
    return other.era() == topology.era() && other.rewinds() == topology.rewinds();
  }

  private void follow(Topology now) {
    if (now.version() != topology.version()) {
      if (!isOfSamePast(now)) {
        byActor.clear();
        toldByTasks.clear();
      }
      topology = now;
    }
  }

  Seen of(Request request, Topology now) {
    follow(now);
    Name name = new Name(request.method().type().id(), request.key());
    Seen seen = byActor.computeIfAbsent(name, _ -> new Seen());
    if (byActor.size() > mostActors) {
      byActor.pollFirstEntry();
    }
    if (!toldByTasks.isEmpty()
        && toldByTasks.remove(ActorId.of(name.type(), name.key()).digest()) instanceof Long told) {
      seen.version = Math.max(seen.version, told);
    }
    return seen;
  }
}
