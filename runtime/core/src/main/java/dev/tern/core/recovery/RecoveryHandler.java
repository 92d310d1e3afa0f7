package dev.tern.core.recovery;

import dev.tern.api.spi.Malformed;
import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Result;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostContext;
import dev.tern.core.shard.Shard;
import dev.tern.core.store.Cuts;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Where one host takes the errands of an operator's commands. It does nothing between them. */
public final class RecoveryHandler {

  private static final RecoveryResponse ENDED =
      new RecoveryResponse.Trouble(
          "the shard has changed hosts, or another command is reading it", false);

  private final HostContext host;
  private final Catalog catalog;
  private final IntFunction<@Nullable ShardContents> served;

  private final Map<Integer, RestoreParticipant> surveys = new HashMap<>();
  private final Map<Integer, ShardReader> readers = new HashMap<>();

  /**
   * @param served gives a shard by its number, or null if it is not open on this host
   */
  public RecoveryHandler(
      HostContext host, Catalog catalog, IntFunction<@Nullable ShardContents> served) {
    this.host = host;
    this.catalog = catalog;
    this.served = served;
  }

  public void receive(Peer from, RecoveryMessage message) {
    if (!(message instanceof RecoveryMessage.Request request)) {
      throw new Malformed("a host asks for no findings");
    }
    Consumer<RecoveryResponse> answer =
        finding -> reply(from, new RecoveryMessage.Reply(request.ticket(), finding));
    // A region must be able to be backed up while its standby is away.
    Consumer<RecoveryResponse> atOnce =
        finding -> from.send(new RecoveryMessage.Reply(request.ticket(), finding));
    if (request.region() != RecoveryMessage.ANY_REGION
        && request.region() != host.cluster().region()) {
      answer.accept(new RecoveryResponse.Trouble("the host is not in that region", false));
      return;
    }
    switch (request.errand()) {
      case RecoveryRequest.Look _ -> look(answer);
      case RecoveryRequest.Propose it -> propose(it.next(), answer);
      case RecoveryRequest.StepCut it ->
          inStore(
              answer,
              RecoveryResponse.CutStatus::new,
              (cuts, done) -> cuts.step(it.cut(), it.step(), done));
      case RecoveryRequest.ReadCut it ->
          inStore(
              answer,
              RecoveryResponse.CutRows::new,
              (cuts, done) -> cuts.scan(it.cut(), request.shard(), it.from(), done));
      case RecoveryRequest.ListHeard it ->
          enter(request.shard(), answer, _ -> answer.accept(heardWithin(it.withinMs())));
      case RecoveryRequest.NoteBackup _ -> enter(request.shard(), answer, _ -> noteBackup(atOnce));

      case RecoveryRequest.CheckCommits it ->
          enter(request.shard(), answer, contents -> check(contents.shard(), it, answer));
      case RecoveryRequest.Bind it ->
          enter(request.shard(), answer, contents -> bind(contents.shard(), it, answer));
      case RecoveryRequest.ListHomes _ ->
          enter(
              request.shard(), answer, contents -> list(new HomeReader(contents.shard()), answer));
      case RecoveryRequest.Survey it ->
          enter(request.shard(), answer, contents -> survey(contents, it, answer));
      case RecoveryRequest.Turn it ->
          enter(request.shard(), answer, contents -> turn(contents.shard(), it, answer));
      case RecoveryRequest.Install it ->
          rejoin(request.shard(), it.session(), answer, part -> part.install(it.parcel(), answer));
      case RecoveryRequest.Load it -> new ShardLoad(host, request.shard(), it, atOnce).start();
      case RecoveryRequest.CheckNames _ -> checkNames(request.shard(), atOnce);
      case RecoveryRequest.ListTrades _ ->
          enter(
              request.shard(), answer, contents -> list(new TradeReader(contents.shard()), answer));
      case RecoveryRequest.Redo it ->
          rejoin(request.shard(), it.session(), answer, part -> part.redo(it, answer));
      case RecoveryRequest.Order it ->
          rejoin(request.shard(), it.session(), answer, part -> part.order(it, answer));
    }
  }

  /** A command goes on to other regions once it is told that a step is done here. */
  private void reply(Peer to, RecoveryMessage.Reply reply) {
    if (reply.finding() instanceof RecoveryResponse.Done
        || reply.finding() instanceof RecoveryResponse.Verdicts
        || reply.finding() instanceof RecoveryResponse.Sightings) {
      host.standby().gate().send(to, reply);
    } else {
      to.send(reply);
    }
  }

  /** A version that is already installed changes nothing, and is answered with the latest. */
  private void look(Consumer<RecoveryResponse> answer) {
    propose(
        host.cluster().topology(),
        finding ->
            answer.accept(
                finding instanceof RecoveryResponse.Outlook
                    ? finding
                    : new RecoveryResponse.Outlook(host.cluster().topology())));
  }

  private void checkNames(int shard, Consumer<RecoveryResponse> answer) {
    host.directory()
        .check(
            result ->
                answer.accept(
                    result instanceof Result.Ok<DirectoryCheck> it && it.value().hasNamesOf(shard)
                        ? new RecoveryResponse.Done()
                        : new RecoveryResponse.Trouble(DirectoryCheck.UNFINISHED, false)));
  }

  private void propose(Topology next, Consumer<RecoveryResponse> answer) {
    host.directory()
        .propose(
            next,
            result ->
                answer.accept(
                    switch (result) {
                      case Result.Ok<Topology> it -> {
                        // So that a directory which is lost just now is given this back.
                        host.cluster().learn(it.value());
                        yield new RecoveryResponse.Outlook(it.value());
                      }
                      case Result.Failed<Topology> it ->
                          new RecoveryResponse.Trouble(
                              host.cluster().directoryCheck().explain(it.reason()), false);
                    }));
  }

  /** A cut is the store's business, so no shard need be open here. */
  private <T> void inStore(
      Consumer<RecoveryResponse> answer,
      Function<T, RecoveryResponse> response,
      BiConsumer<Cuts, Consumer<Result<T>>> request) {
    if (!(host.store().cuts() instanceof Cuts cuts)) {
      answer.accept(new RecoveryResponse.Trouble("its store cannot be backed up", true));
      return;
    }
    request.accept(
        cuts,
        result ->
            answer.accept(
                switch (result) {
                  case Result.Ok<T> it -> response.apply(it.value());
                  case Result.Failed<T> it ->
                      new RecoveryResponse.Trouble(it.reason(), it.forGood());
                }));
  }

  private void noteBackup(Consumer<RecoveryResponse> answer) {
    host.stats().noteBackup(host.loop().wallMs());
    answer.accept(new RecoveryResponse.Done());
  }

  private RecoveryResponse heardWithin(int ms) {
    return new RecoveryResponse.Heard(
        host.cluster().links().stream()
            .filter(it -> it.answeredWithin(ms))
            .map(MembershipStatus.Link::region)
            .toList());
  }

  private void enter(int shard, Consumer<RecoveryResponse> answer, Consumer<ShardContents> turn) {
    if (served.apply(shard) instanceof ShardContents contents) {
      contents.shard().run(() -> turn.accept(contents));
    } else if (host.cluster().owner(shard) instanceof Address owner) {
      answer.accept(new RecoveryResponse.Elsewhere(owner));
    } else {
      answer.accept(new RecoveryResponse.Trouble("the shard has no owner", false));
    }
  }

  private void check(
      Shard shard, RecoveryRequest.CheckCommits check, Consumer<RecoveryResponse> answer) {
    boolean trusted = shard.witnesses().trusted();
    Runnable shipped = () -> answer.accept(new RecoveryResponse.CommitsChecked(trusted, true));
    Runnable unshipped = () -> answer.accept(new RecoveryResponse.CommitsChecked(trusted, false));
    if (check.awaitsStandby()) {
      shard.afterCommit(() -> host.standby().gate().whenSafe(shipped, unshipped));
    } else {
      shard.afterCommit(unshipped);
    }
  }

  private void bind(Shard shard, RecoveryRequest.Bind bind, Consumer<RecoveryResponse> answer) {
    Topology known = host.cluster().topology();
    if (known.version() < bind.topologyVersion()) {
      answer.accept(new RecoveryResponse.Trouble("the host has not yet heard of the loss", false));
      return;
    }
    if (bind.serving() && !shard.witnesses().trusted()) {
      answer.accept(new RecoveryResponse.Trouble("the shard awaits the other regions", false));
      return;
    }
    shard.meta().bindTo(known);
    shard.afterCommit(() -> answer.accept(new RecoveryResponse.Done()));
  }

  private void list(ShardReader reader, Consumer<RecoveryResponse> answer) {
    readers.put(reader.shard.number(), reader);
    reader.shard.afterCommit(() -> reader.turn(0, answer));
  }

  private void survey(
      ShardContents contents, RecoveryRequest.Survey errand, Consumer<RecoveryResponse> answer) {
    if (host.cluster().topology().version() < errand.topologyVersion()) {
      answer.accept(
          new RecoveryResponse.Trouble("the host has not yet heard of the restore", false));
      return;
    }
    RestoreParticipant survey = new RestoreParticipant(contents, catalog, errand);
    if (survey.overtaken()) {
      answer.accept(RestoreParticipant.OVERTAKEN);
      return;
    }
    surveys.put(contents.shard().number(), survey);
    survey.start(answer);
  }

  private void turn(Shard shard, RecoveryRequest.Turn turn, Consumer<RecoveryResponse> answer) {
    if (readers.get(shard.number()) instanceof ShardReader it && it.is(shard, turn.session())) {
      it.turn(turn.page(), answer);
    } else if (surveys.get(shard.number()) instanceof RestoreParticipant it
        && it.is(shard, turn.session())) {
      it.turn(turn.page(), answer);
    } else {
      answer.accept(ENDED);
    }
  }

  private void rejoin(
      int shard,
      long session,
      Consumer<RecoveryResponse> answer,
      Consumer<RestoreParticipant> turn) {
    enter(
        shard,
        answer,
        contents -> {
          if (surveys.get(shard) instanceof RestoreParticipant it
              && it.is(contents.shard(), session)) {
            turn.accept(it);
          } else {
            answer.accept(ENDED);
          }
        });
  }
}
