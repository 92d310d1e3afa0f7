package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Result;
import dev.tern.store.raft.group.Replica;
import dev.tern.store.raft.wire.StoreMessage;
import dev.tern.store.raft.wire.StoreMessage.Action;
import dev.tern.store.raft.wire.StoreMessage.Answers;
import dev.tern.store.raft.wire.StoreMessage.Response;
import dev.tern.store.raft.wire.StoreMessage.Status;
import dev.tern.store.raft.wire.StoreMessage.ToCaller;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One loop's way to one group. It tells a slow replica from a dead one by asking: a node that owes
 * a reply and falls silent is sent a probe, which its loop answers without touching the disk. While
 * nothing is outstanding it sends nothing and sets no timer.
 */
public final class GroupClient {
  private static final long TICK_MS = 50;

  /** A refusal is held this long, so that a caller which retries at once does not spin. */
  private static final long PACE_MS = 20;

  private final Loop loop;
  private final int group;
  private final LeaderFinder finder;
  private final LeaderRequests requests;
  private final ReplicaReads questions;
  private boolean ticking;

  public GroupClient(Loop loop, Network network, Address self, int group, List<Address> seeds) {
    this.loop = loop;
    this.group = group;
    finder = new LeaderFinder(loop, network, self, group, seeds, this::deposed);
    requests = new LeaderRequests(loop, group, finder);
    questions = new ReplicaReads(loop, group, finder);
  }

  /** The nodes that this loop has heard of as the group's members. Some may have left it. */
  public List<Address> knownMembers() {
    return finder.contacts().stream().map(ReplicaLiveness::address).toList();
  }

  /** Until a leader is heard, its members are taken to be these. */
  public void presumeMembers(List<Address> founders) {
    finder.presumeMembers(founders);
  }

  void hostedHere(boolean mostly) {
    finder.hostedHere(mostly);
  }

  /** Whether the leader last named a member on the node that has this endpoint. */
  boolean hasMemberOn(Address endpoint) {
    return finder.members().stream()
        .anyMatch(it -> it.port() == endpoint.port() && it.host().equals(endpoint.host()));
  }

  boolean isLedElsewhere() {
    return finder.leader() instanceof ReplicaLiveness leader && !leader.inProcess();
  }

  /** Those of the {@link #knownMembers} that do not answer, or have not caught up. */
  List<Address> absentMembers() {
    return finder.contacts().stream()
        .filter(it -> !it.serves() || it.suspect(loop.millis()))
        .map(ReplicaLiveness::address)
        .toList();
  }

  /** See {@link LeaderFinder#mayBeOutgrown}. While an answer is read, the leader is who gave it. */
  public boolean mayBeOutgrown() {
    return finder.mayBeOutgrown();
  }

  /** See {@link LeaderFinder#spansRegions}, with the same proviso. */
  boolean spansRegions() {
    return finder.spansRegions();
  }

  /** Keeps what is known of the leader from growing old, while nothing is sent to it. */
  public void refresh() {
    finder.refresh();
  }

  /** Sends the leader a message that may be lost. */
  public void tell(StoreMessage message) {
    finder.refresh();
    ReplicaLiveness leader = finder.leader();
    if (leader != null) {
      leader.peer().send(message);
    }
  }

  public void receive(ToCaller message) {
    switch (message) {
      case Response response -> requests.replied(response.reply());
      case Answers answers -> answers.replies().forEach(questions::replied);
      case Status status -> {
        finder.heard(status);
        requests.flush();
        questions.flushSoon();
      }
    }
  }

  public void disconnected(Address address) {
    ReplicaLiveness contact = finder.contact(address);
    if (contact != null) {
      lose(contact);
    }
  }

  /** Logs an entry in the group. */
  public <T> void propose(byte[] entry, Function<Input, T> reader, Consumer<Result<T>> done) {
    request(Action.PROPOSE, entry, reader, done);
  }

  <T> void request(
      Action action, byte[] body, Function<Input, T> reader, Consumer<Result<T>> done) {
    if (body.length > Replica.MAX_ENTRY_BYTES) {
      failForGood(loop, "a request of " + body.length + " bytes is too large; split it", done);
      return;
    }
    requests.add(action, body, result -> done.accept(decode(result, reader)));
    questions.flushSoon();
    used();
  }

  /** With {@code leaderFirst}, the other replicas are expected to be behind. */
  <T> void ask(
      byte[] question,
      int weight,
      boolean leaderFirst,
      Function<Input, T> reader,
      Consumer<Result<T>> done) {
    questions.add(question, weight, leaderFirst, result -> done.accept(decode(result, reader)));
    used();
  }

  static <T> void failSoon(Loop loop, String reason, Consumer<Result<T>> done) {
    loop.scheduleMs(PACE_MS, () -> done.accept(new Result.Failed<>(reason)));
  }

  static <T> void failForGood(Loop loop, String reason, Consumer<Result<T>> done) {
    loop.scheduleMs(PACE_MS, () -> done.accept(new Result.Failed<>(reason, true)));
  }

  /** Reads an answer. One that makes no sense is a failure. */
  public static <T> Result<T> decode(Result<Input> result, Function<Input, T> reader) {
    try {
      return switch (result) {
        case Result.Ok<Input>(Input answer) -> new Result.Ok<>(reader.apply(answer));
        case Result.Failed<Input>(String reason, boolean forGood) ->
            new Result.Failed<>(reason, forGood);
      };
    } catch (Malformed e) {
      return new Result.Failed<>("the store's answer made no sense: " + e.getMessage());
    }
  }

  private void used() {
    if (!ticking) {
      ticking = true;
      finder.refresh();
      loop.scheduleMs(TICK_MS, this::tick);
    }
  }

  private void tick() {
    for (ReplicaLiveness contact : List.copyOf(finder.contacts())) {
      if (contact.tick()) {
        contact.probe(group, loop.millis());
      }
      if (contact.lost()) {
        lose(contact);
      } else if (contact.worrying()) {
        // The others may know of a new leader already.
        finder.search();
      }
    }
    requests.tick();
    questions.tick();
    ticking = false;
    if (!requests.idle() || !questions.idle()) {
      used();
    }
  }

  private void lose(ReplicaLiveness contact) {
    contact.shun();
    finder.depose(contact);
    questions.abandon(contact);
  }

  private void deposed(ReplicaLiveness leader) {
    requests.abandon(leader);
  }
}
