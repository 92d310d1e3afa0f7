package dev.tern.core.access;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.Question;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.cluster.RemoteRoutes;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.quarantine.Callers;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection to one loop. It screens what the client sends, and stands for the client
 * towards the loop's receivers, which therefore know nothing of clients.
 */
public final class Visit implements Peer {
  /** A verdict for an id that was forgotten is dropped, and the client asks for it in a while. */
  private static final int IDS_KEPT = 4096;

  private final Loop loop;
  private final Policy policy;
  private final Peer client;
  private final Allowances allowances;
  private final Scope scope;
  private final Tab watches;

  /** From each id as hosts know it to the one that the client picked; least recently used first. */
  private final Long2LongLinkedOpenHashMap picked = new Long2LongLinkedOpenHashMap(2);

  /** What each open call has taken from the allowance, by ticket. Services have no such bound. */
  private final Long2IntOpenHashMap weights = new Long2IntOpenHashMap(2);

  private Pass pass;

  /** Nearly every update of a connection has the same client number, so it is hashed once. */
  private long numberedAs;

  private long numberedInward;

  public Visit(Loop loop, Policy policy, Allowances allowances, Pass pass, Peer client) {
    this.allowances = allowances;
    this.loop = loop;
    this.policy = policy;
    this.pass = pass;
    this.client = client;
    this.scope = new Scope(pass.identity().subject());
    this.watches = new Tab(loop, allowances, pass.identity().subject());
    this.numberedInward = scope.inward(numberedAs);
  }

  /** The token's subject, or with none, the client that numbered the call. */
  public String callerOf(CallMessage.Call call) {
    if (!scope.isShared()) {
      return Callers.of(pass.identity());
    }
    CallId id = call.id();
    return id.named() || id.equals(CallId.NONE) ? Callers.UNNAMED : Callers.ofClient(id.client());
  }

  /** Empty in an open cluster. */
  public String subject() {
    return pass.identity().subject();
  }

  public boolean lapsed() {
    return !pass.validAt(loop.wallMs());
  }

  /** Goes on under a newer token. The calls in hand are in one scope, so the subject must stay. */
  public void renew(Pass newer) {
    if (!newer.identity().subject().equals(pass.identity().subject())) {
      throw new Malformed("a renewed token names another subject; use a client for each subject");
    }
    pass = newer;
  }

  /**
   * What the protocol's receiver is to get, from this peer, or null if the message ends here.
   *
   * @throws Malformed if it is not for a client to send
   */
  public @Nullable Input screen(Protocol protocol, Input message) {
    Input copy = new Input(message.array(), message.position(), message.remaining());
    if (protocol == Protocol.CLUSTER && RemoteRoutes.isQuestion(copy)) {
      return message;
    }
    if (protocol != Protocol.CALL) {
      throw new Malformed("only nodes may send this in the " + protocol + " protocol");
    }
    if (scope.isShared() && !policy.intercepts()) {
      return message;
    }
    CallMessage sent = CallMessage.read(copy);
    CallMessage screened = screen(sent);
    if (screened == null) {
      return null;
    }
    if (screened == sent) {
      return message;
    }
    Output out = new Output(message.remaining());
    screened.write(out);
    return new Input(out.array(), 0, out.size());
  }

  private @Nullable CallMessage screen(CallMessage message) {
    return switch (message) {
      case CallMessage.Call call -> screen(call);
      case CallMessage.Inquiry inquiry -> screen(inquiry);
      case CallMessage.Track track -> screen(track);
      case CallMessage.Await await -> screen(await);
      default -> throw new Malformed("only nodes may send " + message.getClass().getSimpleName());
    };
  }

  private @Nullable CallMessage screen(CallMessage.Call call) {
    ActorMethod method = policy.catalog().method(call.actor(), call.method());
    if (method == null) {
      return decline(call.ticket(), policy.catalog().lacking(call.actor()));
    }
    if (call.lacksIdFor(method)) {
      // Once it is hashed with the subject, no host could tell.
      return decline(call.ticket(), CallMessage.Call.TAKEN_FOR_A_QUERY);
    }
    Answer objection =
        policy.objection(
            pass, method, call.actor().key(), call.arguments(), call.moveHere(), loop.wallMs());
    if (objection != null || !charge(call.ticket(), call.arguments().length)) {
      return decline(call.ticket(), objection != null ? objection : Allowances.USED_UP);
    }
    if (scope.isShared() || method.kind() == ActorMethod.Kind.QUERY) {
      return call;
    }
    CallMessage.Call scoped = call.withId(inward(call.id()));
    return call.position() instanceof StreamPosition position
        ? scoped.withPosition(position.inStream(inwardOfClient(position.stream())))
        : scoped;
  }

  private @Nullable CallMessage screen(CallMessage.Inquiry inquiry) {
    UpdateReceipt receipt = inquiry.receipt();
    ActorMethod method = policy.catalog().method(receipt.actor(), receipt.method());
    Answer objection =
        method == null
            ? policy.catalog().lacking(receipt.actor())
            : policy.objectionToInquiry(pass, method, receipt.actor().key(), loop.wallMs());
    if (objection != null || !charge(inquiry.ticket(), 0)) {
      return decline(inquiry.ticket(), objection != null ? objection : Allowances.USED_UP);
    }
    return new CallMessage.Inquiry(inquiry.ticket(), receipt.withId(inward(receipt.id())));
  }

  /** Each await earns one change at most, so a watch is judged anew for every value. */
  private @Nullable CallMessage screen(CallMessage.Await await) {
    Question asked = await.question();
    ActorMethod method = policy.catalog().method(asked.actor(), asked.method());
    Answer objection =
        method == null
            ? policy.catalog().lacking(asked.actor())
            : policy.objection(
                pass, method, asked.actor().key(), asked.arguments(), false, loop.wallMs());
    if (objection == null && (Role.SERVICE.isHeldBy(pass.identity()) || watches.admits(await))) {
      return await;
    }
    client.send(
        CallMessage.Change.ending(
            await.watch(), objection != null ? objection : Allowances.USED_UP));
    return null;
  }

  /** A track writes to the actor's copy, so it is only for those who may update that actor. */
  private @Nullable CallMessage screen(CallMessage.Track track) {
    if (lapsed() || !policy.allowsAnUpdate(pass.identity(), track.actor())) {
      return null;
    }
    long inward = inward(CallId.numbered(track.client(), 0)).client();
    return new CallMessage.Track(
        track.region(),
        track.actor(),
        inward,
        track.from(),
        track.to(),
        track.except(),
        track.issuedAtS(),
        track.laterFrom());
  }

  private boolean charge(long ticket, int argumentBytes) {
    if (Role.SERVICE.isHeldBy(pass.identity())) {
      return true;
    }
    if (weights.containsKey(ticket)) {
      return false;
    }
    int weight = allowances.take(pass.identity().subject(), argumentBytes);
    if (weight > 0) {
      weights.put(ticket, weight);
    }
    return weight > 0;
  }

  private @Nullable CallMessage decline(long ticket, Answer objection) {
    client.send(new CallMessage.Reply(ticket, objection, 0));
    return null;
  }

  /** A client's stream has the same number as the client. */
  private long inwardOfClient(long client) {
    if (client != numberedAs) {
      numberedAs = client;
      numberedInward = scope.inward(numberedAs);
    }
    return numberedInward;
  }

  private CallId inward(CallId id) {
    CallId inward = id.named() ? scope.inward(id) : id.withClient(inwardOfClient(id.client()));
    picked.putAndMoveToLast(inward.client(), id.client());
    if (picked.size() > IDS_KEPT) {
      picked.removeFirstLong();
    }
    return inward;
  }

  @Override
  public boolean send(Message message) {
    if (scope.isShared()) {
      return client.send(message);
    }
    if (message instanceof CallMessage.Reply reply) {
      if (!weights.isEmpty()) {
        allowances.giveBack(pass.identity().subject(), weights.remove(reply.ticket()));
      }
      return client.send(reply);
    }
    // A call that was let in gets its answer, but nothing more is pushed once the token has lapsed.
    return !lapsed()
        && switch (message) {
          case CallMessage.Verdict it -> push(it);
          case CallMessage.Verdicts it -> push(it);
          default -> client.send(message);
        };
  }

  private boolean push(CallMessage.Verdicts verdicts) {
    long inward = verdicts.run().first().client();
    return picked.containsKey(inward)
        && client.send(
            new CallMessage.Verdicts(
                verdicts.actor(), verdicts.run().withClient(picked.get(inward))));
  }

  private boolean push(CallMessage.Verdict verdict) {
    CallId id = verdict.id();
    return picked.containsKey(id.client())
        && client.send(
            new CallMessage.Verdict(
                verdict.actor(), id.withClient(picked.get(id.client())), verdict.answer()));
  }

  @Override
  public String toString() {
    return client.toString();
  }
}
