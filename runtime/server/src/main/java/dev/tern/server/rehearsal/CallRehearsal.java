package dev.tern.server.rehearsal;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.cluster.Membership;
import dev.tern.core.cluster.MembershipSettings;
import dev.tern.core.host.Host;
import dev.tern.core.host.HostSettings;
import dev.tern.core.port.Address;
import dev.tern.core.schema.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Makes each kind of call of each kind of actor, in a region of one host that exists only here. The
 * first real call of a node would otherwise take most of its deadline.
 */
final class CallRehearsal {
  private static final Address SELF = new Address("rehearsal", "nowhere", 1, 0);
  private static final long MEMORY_BYTES = 32 << 20;
  private static final long STEP_LIMIT_MS = 10_000;

  /** Long enough for an actor to come to rest, so that the next call wakes it. */
  private static final long REST_MS = 3000;

  private final InstantLoop loop = new InstantLoop();
  private final ForgetfulStore store = new ForgetfulStore(loop);
  private final Catalog catalog =
      new Catalog(Stream.of(Instances.values()).map(BlankType::new).toList());
  private final Membership membership =
      new Membership(
          loop,
          loop,
          store,
          store,
          new MembershipSettings(SELF, "rehearsal", "a", List.of(SELF), 0));
  private final Host host =
      new Host(loop, loop, store, store, membership, catalog, HostSettings.defaults(MEMORY_BYTES));

  private CallRehearsal() {}

  /** Returns whether every call was confirmed. It logs nothing, for none of it is real. */
  static boolean run() {
    Thread rehearsing = Thread.currentThread();
    TurboFilter mute =
        new TurboFilter() {
          @Override
          public FilterReply decide(
              Marker marker,
              Logger log,
              Level level,
              String text,
              Object[] values,
              Throwable cause) {
            return Thread.currentThread() == rehearsing ? FilterReply.DENY : FilterReply.NEUTRAL;
          }
        };
    List<TurboFilter> filters =
        LoggerFactory.getILoggerFactory() instanceof LoggerContext logs
            ? logs.getTurboFilterList()
            : new ArrayList<>();
    filters.add(mute);
    try {
      return new CallRehearsal().callAll();
    } finally {
      filters.remove(mute);
    }
  }

  private boolean callAll() {
    membership.start(host);
    boolean confirmed = loop.runUntil(membership::ready, STEP_LIMIT_MS);
    for (String round : List.of("new", "at rest")) {
      for (ActorType<?> type : catalog.types()) {
        for (ActorMethod method : type.methods()) {
          Request call = Request.of(method, "actor", new byte[0]);
          confirmed &= confirms(call) && confirms(call.withIdempotencyKey(round + method.name()));
        }
      }
      loop.runUntil(() -> false, REST_MS);
    }
    return confirmed;
  }

  private boolean confirms(Request call) {
    List<Answer> answers = new ArrayList<>();
    host.caller().call(call, answers::add);
    return loop.runUntil(
        () -> !answers.isEmpty() && answers.getLast() instanceof Answer.Confirmed, STEP_LIMIT_MS);
  }
}
