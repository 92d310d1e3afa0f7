package dev.tern.core.access;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Pooling;
import dev.tern.core.call.Audience;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.CallMessage.Ask;
import dev.tern.core.call.CallMessage.Await;
import dev.tern.core.call.CallMessage.Call;
import dev.tern.core.call.CallMessage.Inquiry;
import dev.tern.core.call.CallMessage.Track;
import dev.tern.core.call.CallerNames;
import dev.tern.core.call.CallerPeer;
import dev.tern.core.call.Role;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.call.WatchKey;
import dev.tern.core.cluster.RemoteRoutes;
import dev.tern.core.data.StateQuery;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.state.StateRestore;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection to one loop. It screens what the client sends, and stands for the client
 * towards the loop's receivers, which therefore know nothing of clients.
 */
public final class AuthorizedConnection implements CallerPeer {
  /** A verdict for an id that was forgotten is dropped, and the client asks for it in a while. */
  private static final int IDS_KEPT = 4096;

  private static final Answer NO_POOL =
      new Answer.Invalid(
          Answer.Flaw.FORBIDDEN, "only a node may pool updates; send this one under its own key");

  private static final Answer NO_UPDATES =
      new Answer.Invalid(Answer.Flaw.FORBIDDEN, "no rule lets this subject update the actor");

  private static final Answer NO_ADMIN =
      new Answer.Invalid(Answer.Flaw.FORBIDDEN, "stored states need a token with the role admin");

  private final Loop loop;
  private final AccessPolicy policy;
  private final Peer client;
  private final SubjectQuotas allowances;
  private final SubjectCallIds scope;
  private final WatchQuota watches;

  /** From each id as hosts know it to the one that the client picked; least recently used first. */
  private final Long2LongLinkedOpenHashMap picked = new Long2LongLinkedOpenHashMap(2);

  /** What each open call has taken from the allowance, by ticket. Services have no such bound. */
  private final Long2IntOpenHashMap weights = new Long2IntOpenHashMap(2);

  private VerifiedToken pass;

  /** The latest lease that a service has begun under that token. */
  private long renewable;

  private boolean wasService;

  /** Nearly every update of a connection has the same client number, so it is hashed once. */
  private long numberedAs;

  private long numberedInward;

  public AuthorizedConnection(
      Loop loop, AccessPolicy policy, SubjectQuotas allowances, VerifiedToken pass, Peer client) {
    this.allowances = allowances;
    this.loop = loop;
    this.policy = policy;
    this.pass = pass;
    this.client = client;
    this.scope = new SubjectCallIds(pass.identity().subject());
    this.watches = new WatchQuota(loop, allowances, pass.identity().subject());
    this.numberedInward = scope.inward(numberedAs);
  }

  /** The token's subject, or with none, the client that numbered the call. */
  @Override
  public String callerOf(CallMessage.Call call) {
    if (!scope.isShared()) {
      return CallerNames.of(pass.identity());
    }
    CallId id = call.id();
    return id.named() || id.equals(CallId.NONE)
        ? CallerNames.UNNAMED
        : CallerNames.ofClient(id.client());
  }

  /** Empty in an open cluster. */
  public String subject() {
    return pass.identity().subject();
  }

  public boolean lapsed() {
    return !pass.validAt(loop.wallMs());
  }

  /** Goes on under a newer token. The calls in hand are in one scope, so the subject must stay. */
  public void renew(VerifiedToken newer) {
    if (!newer.identity().subject().equals(pass.identity().subject())) {
      throw new Malformed("a renewed token names another subject; use a client for each subject");
    }
    wasService |= Role.SERVICE.isHeldBy(pass.identity());
    pass = newer;
    renewable = 0;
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
    CallMessage screened = sent instanceof CallMessage.Run run ? screenRun(run) : screenOne(sent);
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

  private @Nullable CallMessage screenRun(CallMessage.Run run) {
    List<Call> allowed = new ArrayList<>(run.calls().size());
    for (Call call : run.calls()) {
      if (screenOne(call) instanceof Call it) {
        allowed.add(it);
      }
    }
    return allowed.isEmpty() ? null : new CallMessage.Run(allowed);
  }

  private @Nullable CallMessage screenOne(CallMessage sent) {
    if (sent instanceof CallMessage.Unwatch) {
      return sent;
    }
    if (sent instanceof CallMessage.Renew renew) {
      if (mayRenew(renew.place().lease())) {
        return renew;
      }
      if (wasService || Role.SERVICE.isHeldBy(pass.identity())) {
        // Its lease may have been confirmed before, and it would then wait long for an answer.
        client.send(new CallMessage.Renewed(renew.place().declined()));
      }
      return null;
    }
    if (!(sent instanceof Ask ask)) {
      throw new Malformed("only nodes may send " + sent.getClass().getSimpleName());
    }
    Answer objection = objectionOfRules(ask);
    if (objection == null && ask instanceof Call call && mayBeRenamed(call)) {
      objection = RenamedKeys.DOUBT;
    }
    if (objection == null
        && ask instanceof Inquiry
        && !scope.isShared()
        && policy.renamedKeys().mayIncludeReceipts(loop.wallMs())) {
      objection = RenamedKeys.DOUBT_OF_RECEIPT;
    }
    if (objection == null && !Role.SERVICE.isHeldBy(pass.identity())) {
      objection = objectionOfLimits(ask);
      // He may use a number again, or out of order, so his tasks lend none to their updates.
      ask = ask instanceof Call call && isTask(call) ? call.withFloor(0) : ask;
    }
    if (objection != null) {
      ask.decline(client, objection);
      return null;
    }
    if (ask instanceof Await it
        && it.place().number() == 1
        && Role.SERVICE.isHeldBy(pass.identity())) {
      renewable = it.place().lease();
    }
    return scoped(ask);
  }

  /**
   * A client whose lease is not renewed asks for each watch again, and is then judged and charged
   * anew. So only a service may renew, and only what it began under the token that it has now.
   */
  private boolean mayRenew(long lease) {
    return !lapsed() && lease == renewable;
  }

  private @Nullable Answer objectionOfRules(Ask ask) {
    return switch (ask) {
      // Once its id is hashed with the subject, no host could tell that it had none.
      case Call it when lacksId(it) -> Call.TAKEN_FOR_A_QUERY;
      // Its pool would be hashed too, and no repeat would find the page.
      case Call it when it.pooling() instanceof Pooling.Key && !scope.isShared() -> NO_POOL;
      case Call it when asksForGaps(it) -> {
        Input asked = new Input(it.arguments());
        yield objectionToWatch(
            new WatchKey(it.actor(), asked.readInt(), it.view(), asked.readBytes(), 0));
      }
      case Call it -> objection(it.actor(), it.method(), it.arguments(), it.moveHere());
      case Await it -> objectionToWatch(it.question());
      case Inquiry it ->
          policy.catalog().methodOfReceipt(it.actor(), it.receipt().method())
                  instanceof ActorMethod method
              ? policy.objectionToInquiry(pass, method, it.actor().key(), loop.wallMs())
              : policy.catalog().lacking(it.actor());
      case Track it when policy.catalog().type(it.actor().type()) == null ->
          policy.catalog().lacking(it.actor());
      // A track writes to the actor's copy, so it is only for those who may update that actor.
      case Track it ->
          !lapsed() && policy.allowsAnUpdate(pass.identity(), it.actor()) ? null : NO_UPDATES;
    };
  }

  private @Nullable Answer objectionToWatch(WatchKey it) {
    Answer objection = objection(it.actor(), it.method(), it.arguments(), false);
    return objection == null
            && policy.catalog().method(it.actor(), it.method()) instanceof ActorMethod query
        ? OwnPresence.objection(
            new InterceptedCall(pass.identity(), query, it.actor().key(), it.arguments()))
        : objection;
  }

  private boolean asksForGaps(Call call) {
    return call.method() == StateQuery.GAPS
        && StateQuery.of(policy.catalog().type(call.actor().type()), call.method()) != null;
  }

  private boolean mayBeRenamed(Call call) {
    return call.id().named()
        && !call.id().drawn()
        && !scope.isShared()
        && policy.renamedKeys().mayIncludeKeyOfCall(call.bornMs());
  }

  private boolean lacksId(Call call) {
    return policy.catalog().method(call.actor(), call.method()) instanceof ActorMethod method
        && call.lacksIdFor(method);
  }

  private @Nullable Answer objection(ActorId actor, int methodId, byte[] arguments, boolean moves) {
    ActorType<?> type = policy.catalog().type(actor.type());
    if (StateQuery.of(type, methodId) != null || StateRestore.of(type, methodId) != null) {
      return lapsed()
          ? AccessPolicy.LAPSED
          : Role.ADMIN.isHeldBy(pass.identity()) ? null : NO_ADMIN;
    }
    if (!(policy.catalog().method(actor, methodId) instanceof ActorMethod method)) {
      return policy.catalog().lacking(actor);
    }
    Answer objection = allowances.bans.objection(pass.identity(), method, loop.millis());
    if (objection == null) {
      objection = policy.objection(pass, method, actor.key(), arguments, moves, loop.wallMs());
      allowances.bans.note(pass.identity(), method, objection, loop.millis());
    }
    return objection;
  }

  /** Charges a player for what may go on. */
  private @Nullable Answer objectionOfLimits(Ask ask) {
    boolean toCopy =
        policy.catalog().type(ask.actor().type()) instanceof ActorType<?> type
            && type.instances() == Instances.MULTI;
    if (toCopy && !numbersFit(ask)) {
      return SubjectQuotas.TOO_MANY_NUMBERS;
    }
    if (!toCopy
        && ask instanceof Call call
        && !call.id().named()
        && call.id().sequence() - call.floor() >= SubjectQuotas.MOST_ABOVE_FLOOR) {
      return SubjectQuotas.FLOOR_TOO_LOW;
    }
    boolean charged =
        switch (ask) {
          case Call it -> chargeUntilReply(it.ticket(), it);
          case Inquiry it -> chargeUntilReply(it.ticket(), it);
          case Track it -> chargeBriefly(it);
          case Await it -> watches.admits(it);
        };
    return charged ? null : SubjectQuotas.USED_UP;
  }

  private boolean isTask(Call call) {
    return policy.catalog().method(call.actor(), call.method()) instanceof ActorMethod method
        && method.kind() == ActorMethod.Kind.TASK;
  }

  private boolean numbersFit(Ask ask) {
    return switch (ask) {
      case Call it ->
          isQuery(it)
              || ((it.id().named() || fits(it.id().client()))
                  && (it.position() == null || fits(it.position().stream())));
      case Inquiry it -> it.receipt().id().named() || fits(it.receipt().id().client());
      case Track it -> fits(it.client());
      case Await _ -> true;
    };
  }

  private boolean fits(long number) {
    return allowances.numbers.admits(subject(), number, loop.millis());
  }

  private boolean chargeUntilReply(long ticket, Ask ask) {
    int weight = weights.containsKey(ticket) ? 0 : allowances.take(subject(), ask.weightBytes());
    if (weight > 0) {
      weights.put(ticket, weight);
    }
    return weight > 0;
  }

  /** A track has no reply, so it is charged for as long as a call can be. */
  private boolean chargeBriefly(Track track) {
    int weight = allowances.take(subject(), track.weightBytes());
    if (weight > 0) {
      loop.scheduleMs(CallMessage.REPLY_WITHIN_MS, () -> allowances.giveBack(subject(), weight));
    }
    return weight > 0;
  }

  /** The message with its ids as hosts know them. */
  private CallMessage scoped(Ask ask) {
    return switch (ask) {
      case Call it when scope.isShared() || isQuery(it) -> it;
      // Only a task may have a postmark kept.
      case Call it when it.id().named() && it.floor() != 0 -> scoped(it.withFloor(0));
      case Call it when it.position() instanceof StreamPosition position ->
          it.withId(inward(it.id()))
              .withPosition(position.inStream(inwardOfClient(position.stream())));
      case Call it -> it.withId(inward(it.id()));
      case Inquiry it -> new Inquiry(it.ticket(), it.receipt().withId(inward(it.receipt().id())));
      case Track it -> it.withClient(inward(CallId.numbered(it.client(), 0)).client());
      case Await it when scope.isShared() -> it;
      case Await it -> it.withAudience(Audience.of(CallerNames.of(pass.identity())));
    };
  }

  private boolean isQuery(Call call) {
    return policy.catalog().method(call.actor(), call.method()) instanceof ActorMethod method
        && method.kind() == ActorMethod.Kind.QUERY;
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
  public boolean send(Message sent) {
    Message message = RemoteRoutes.withoutSecret(sent);
    if (scope.isShared()) {
      return client.send(message);
    }
    if (message instanceof CallMessage.Reply reply) {
      giveBack(reply);
      return client.send(reply);
    }
    if (message instanceof CallMessage.Replies it) {
      it.replies().forEach(this::giveBack);
      return client.send(it);
    }
    if (message instanceof CallMessage.Change end && EntryBans.isStop(end.answer())) {
      for (WatchKey it : watches.questionsOf(end.watch())) {
        if (policy.catalog().method(it.actor(), it.method()) instanceof ActorMethod method) {
          allowances.bans.note(pass.identity(), method, end.answer(), loop.millis());
        }
      }
    }
    // A call that was let in gets its answer, but nothing more is pushed once the token has lapsed.
    return !lapsed()
        && switch (message) {
          case CallMessage.Verdict it -> push(it);
          case CallMessage.Verdicts it -> push(it);
          default -> client.send(message);
        };
  }

  @Override
  public boolean disconnected() {
    return client.disconnected();
  }

  private void giveBack(CallMessage.Reply reply) {
    if (!weights.isEmpty()) {
      allowances.giveBack(pass.identity().subject(), weights.remove(reply.ticket()));
    }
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
