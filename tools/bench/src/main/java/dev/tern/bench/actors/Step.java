package dev.tern.bench.actors;

import dev.tern.api.View;
import dev.tern.api.spi.Request;
import java.util.List;

/**
 * One call with all its arguments, and the calls that its actor is to make next.
 *
 * @param id of a write; 0 for a read
 * @param confirmedOnly whether a read leaves tentative updates out
 */
@SuppressWarnings("ArrayRecordComponent") // A payload is only carried, never compared.
public record Step(
    boolean multiInstance,
    String key,
    long id,
    int round,
    boolean confirmedOnly,
    int bodyBytes,
    byte[] payload,
    int replyBytes,
    int cpuUs,
    List<Step> then) {

  /** The request that takes this step and all that follow it. */
  public Request request() {
    if (!then.isEmpty()) {
      return multiInstance
          ? BenchMultiRef.Requests.relay(key, this)
          : BenchSingleRef.Requests.relay(key, this);
    }
    if (id == 0) {
      return multiInstance
          ? BenchMultiRef.Requests.read(key, payload, replyBytes, cpuUs).withView(view())
          : BenchSingleRef.Requests.read(key, payload, replyBytes, cpuUs);
    }
    return multiInstance
        ? BenchMultiRef.Requests.write(key, id, round, bodyBytes, payload, replyBytes, cpuUs)
        : BenchSingleRef.Requests.write(key, id, round, bodyBytes, payload, replyBytes, cpuUs);
  }

  View view() {
    return confirmedOnly ? View.CONFIRMED : View.TENTATIVE;
  }
}
