package dev.tern.store.raft.node;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import dev.tern.core.store.DiskRoom;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.StoredNotice;
import dev.tern.store.raft.group.ReplicaResult;
import dev.tern.store.raft.machine.CutEntries;
import dev.tern.store.raft.machine.RegionRules;
import dev.tern.store.raft.machine.StandbyEntries;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.standby.GuestDesk;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.ReplicaReply;
import dev.tern.store.raft.wire.ReplicaReply.Verdict;
import dev.tern.store.raft.wire.StoreMessage.Action;
import dev.tern.store.raft.wire.StoreMessage.Questions;
import dev.tern.store.raft.wire.StoreMessage.Request;
import dev.tern.store.raft.wire.StoreMessage.Response;
import dev.tern.store.raft.wire.StoreMessage.Status;
import dev.tern.store.raft.wire.StoreMessage.Where;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves callers from this node's replicas. */
public final class ReplicaService {
  private final Loop loop;
  private final Address self;
  private final LocalReplicas holdings;
  private final DiskWorkers workers;
  private final ShippingService shipping;
  private final Map<Peer, AtomicLong> unsentBytes = new WeakHashMap<>();

  public ReplicaService(
      Loop loop,
      Address self,
      LocalReplicas holdings,
      DiskWorkers workers,
      ShippingService shipping) {
    this.shipping = shipping;
    this.loop = loop;
    this.self = self;
    this.holdings = holdings;
    this.workers = workers;
  }

  public void locate(Peer from, Where where) {
    LocalReplica group = holdings.get(where.group());
    boolean serves = group != null && group.servingMachine() != null;
    GroupView view = group != null && serves ? group.view() : lastKnown(where.group(), group);
    boolean staysHome = group != null && group.staysHome;
    from.send(
        new Status(
            self, view, serves, staysHome, where.askedAtMs(), holdings.known().ledger().open()));
    if (group != null && !group.replica().leads()) {
      group.seekers.asked(from, where.askedAtMs(), loop.millis());
    }
  }

  /** A replica's log may be all that knows where its group went just before this node crashed. */
  private GroupView lastKnown(int number, @Nullable LocalReplica group) {
    GroupView hint = holdings.known().hint(number);
    if (group == null) {
      return hint;
    }
    List<Address> members =
        Stream.concat(hint.members().stream(), group.replica().members().stream())
            .distinct()
            .toList();
    return new GroupView(number, hint.term(), hint.leader(), members);
  }

  public void answer(Peer from, Questions questions) {
    AtomicLong unsent = unsentBytes.computeIfAbsent(from, _ -> new AtomicLong());
    new ReadJob(loop, workers, holdings.get(questions.group()), from, unsent, questions).start();
  }

  public void serve(Peer from, Request request) {
    Consumer<ReplicaReply> respond = reply -> from.send(new Response(request.group(), reply));
    long id = request.id();
    LocalReplica group = holdings.get(request.group());
    TableMachine machine = group == null ? null : group.servingMachine();
    if (group == null || machine == null) {
      respond.accept(
          ReplicaReply.refusal(id, Verdict.ELSEWHERE, self + " has no replica that serves"));
      return;
    }
    switch (request.action()) {
      case PROPOSE, PROPOSE_UNHURRIED -> {
        boolean ofCut = CutEntries.isStep(request.body());
        try {
          if (!ofCut) {
            group.rules().validate(new Input(request.body()));
          }
        } catch (Malformed e) {
          respond.accept(invalid(id, e));
          return;
        }
        Function<byte[], ReplicaReply> done =
            result -> {
              shipping.grew();
              return new ReplicaReply(id, Verdict.DONE, result);
            };
        boolean unhurried = request.action() == Action.PROPOSE_UNHURRIED;
        byte[] entry = ofCut ? request.body() : machine.toLog(request.body());
        group.replica().propose(entry, unhurried, replying(group, id, done, respond));
      }
      // The machine is the one from before the barrier: one that was opened since may be behind it.
      case CHECK -> {
        long term = group.replica().servingTerm();
        Function<byte[], ReplicaReply> done = none -> check(machine, term, request);
        group.replica().barrier(replying(group, id, done, respond));
      }
      case SHIPPING_PROGRESS -> {
        LogVector known = LogVector.read(new Input(request.body()));
        shipping.ask(request.group(), id, (it, answer) -> it.progress(known, answer), respond);
      }
      case AWAIT_STORED -> {
        Input body = new Input(request.body());
        LogVector known = LogVector.read(body);
        LogVector needs = LogVector.read(body);
        shipping.ask(request.group(), id, (it, answer) -> it.await(known, needs, answer), respond);
      }
      case HURRY_SHIPPING -> {
        shipping.hurry(request.group(), StoredNotice.read(new Input(request.body())));
        respond.accept(new ReplicaReply(id, Verdict.DONE, new byte[0]));
      }
      case LIST_MEMBERS ->
          group.replica().barrier(replying(group, id, none -> members(group, id), respond));
    }
  }

  /** As a guest store, logs what a region has shipped. Any thread may call it. */
  public void logShipped(int number, long id, byte[] entry, GuestDesk.Answer answer) {
    LocalReplica group = holdings.get(number);
    holdings.known().noteShipped(number);
    if (group == null
        || !group.replica().leads()
        || !(group.rules() instanceof RegionRules rules)) {
      loop.execute(
          () ->
              answer.give(
                  ReplicaReply.refusal(
                      id, Verdict.ELSEWHERE, "its guest store's replica does not lead"),
                  whomToAsk(number, group),
                  DiskRoom.AMPLE));
      return;
    }
    try {
      StandbyEntries.validate(new Input(entry), rules);
    } catch (Malformed e) {
      answer.give(invalid(id, e), List.of(), DiskRoom.AMPLE);
      return;
    }
    Function<byte[], ReplicaReply> done = result -> new ReplicaReply(id, Verdict.DONE, result);
    loop.execute(
        () -> {
          Address member = group.replica().shortOfRoom();
          DiskRoom room = member == null ? DiskRoom.AMPLE : DiskRoom.SHORT;
          Consumer<ReplicaReply> respond = it -> answer.give(it, List.of(), room);
          if (member != null && StandbyEntries.canWaitForRoom(new Input(entry))) {
            respond.accept(
                ReplicaReply.refusal(
                    id, Verdict.LATER, member.node() + " has no room on its disk for a guest"));
          } else {
            group.replica().propose(entry, replying(group, id, done, respond));
          }
        });
  }

  /** Has each group that is held here take no more that is shipped, for a few seconds. */
  public void giveWay() {
    for (int number : holdings.stored()) {
      if (holdings.get(number) instanceof LocalReplica group) {
        group.replica().announceShortage();
      }
    }
  }

  private List<Address> whomToAsk(int number, @Nullable LocalReplica group) {
    return group != null && group.replica().leader() instanceof Address leader
        ? List.of(leader)
        : lastKnown(number, group).members();
  }

  private static Consumer<ReplicaResult> replying(
      LocalReplica group,
      long id,
      Function<byte[], ReplicaReply> done,
      Consumer<ReplicaReply> respond) {
    return outcome ->
        respond.accept(
            switch (outcome) {
              case ReplicaResult.Done succeeded -> done.apply(succeeded.result());
              case ReplicaResult.Refused refused -> failed(group, id, refused.reason());
              case ReplicaResult.InDoubt doubted -> failed(group, id, doubted.reason());
            });
  }

  private static ReplicaReply failed(LocalReplica group, long id, String reason) {
    return ReplicaReply.refusal(
        id, group.replica().leads() ? Verdict.LATER : Verdict.ELSEWHERE, reason);
  }

  private static ReplicaReply check(TableMachine machine, long term, Request request) {
    if (term == 0) {
      return ReplicaReply.refusal(
          request.id(), Verdict.LATER, "this replica had only just been elected");
    }
    try {
      byte[] stale = machine.check(term, new Input(request.body()));
      return stale == null
          ? ReplicaReply.refusal(request.id(), Verdict.ELSEWHERE, "the replica was closed")
          : new ReplicaReply(request.id(), Verdict.DONE, stale);
    } catch (Malformed e) {
      return invalid(request.id(), e);
    }
  }

  private static ReplicaReply members(LocalReplica group, long id) {
    if (group.changingMembers()) {
      return ReplicaReply.refusal(id, Verdict.LATER, "the members are being changed");
    }
    byte[] members = new Output().writeList(group.replica().members(), Address::write).toBytes();
    return new ReplicaReply(id, Verdict.DONE, members);
  }

  static ReplicaReply invalid(long id, Malformed problem) {
    return ReplicaReply.refusal(id, Verdict.NEVER, Objects.toString(problem.getMessage()));
  }
}
