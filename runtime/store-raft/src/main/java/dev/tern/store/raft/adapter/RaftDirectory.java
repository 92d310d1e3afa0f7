package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.DirectoryState;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.store.raft.machine.DirectoryRequests;
import dev.tern.store.raft.wire.StoreMessage.Action;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** The {@link Directory} port, over the group that is replicated across regions. */
public final class RaftDirectory implements Directory {
  /** For a loop with no entry under way. It is little beside a trip between regions. */
  private static final long LINGER_MS = 2;

  private static final String GONE_BACK =
      "the directory that answered lacks a region which has joined, so it runs on old disks; stop the region whose store has gone back";

  private static final String NO_MEMBER =
      "the directory that answered has all its replicas in another region, so this one has only just joined, or that runs on old disks; try again";

  private static final String RAN_SECOND =
      "this region has run a second directory on old disks, so it cannot speak for its names";

  /** What stands in the directory, and how many regions that knew of. */
  private record Standing<T>(Result<T> value, int regions) {}

  private final Loop loop;
  private final GroupClient group;
  private final PackedEntry changes;
  private IntSupplier knownRegions = () -> 0;
  private BooleanSupplier ranSecond = () -> false;

  public RaftDirectory(Loop loop, GroupClient group) {
    this.loop = loop;
    this.group = group;
    changes = new PackedEntry(loop, group, LINGER_MS, Output::new);
  }

  /** Says where to learn how many regions have surely joined. */
  public void expectRegions(IntSupplier count) {
    knownRegions = count;
  }

  /** Says where to learn whether this node has run a second directory. */
  public void silenceOnce(BooleanSupplier ranSecondDirectory) {
    ranSecond = ranSecondDirectory;
  }

  @Override
  public void claim(ActorId actor, int region, Consumer<Result<Claim>> done) {
    askAbout(entry -> DirectoryRequests.addClaim(entry, actor, region), done);
  }

  @Override
  public void peek(ActorId actor, int region, Consumer<Result<Claim>> done) {
    askAbout(entry -> DirectoryRequests.addPeek(entry, actor, region), done);
  }

  private void askAbout(Consumer<Output> name, Consumer<Result<Claim>> done) {
    changes.add(
        name,
        in -> new Standing<>(Claim.read(in).asResult(), in.readVarInt()),
        unlessGoneBack(result -> done.accept(unlessOutgrown(result))));
  }

  /** Disks from just after this region joined lack no region, but only its replica. */
  private Result<Claim> unlessOutgrown(Result<Claim> result) {
    return result instanceof Result.Ok<Claim> && group.mayBeOutgrown()
        ? new Result.Failed<>(NO_MEMBER)
        : result;
  }

  /** Proposes an entry of a second directory's claims, and says whether the true one took it. */
  public void claimAgain(byte[] claims, Consumer<Boolean> taken) {
    if (!group.spansRegions()) {
      group.refresh();
      taken.accept(false);
      return;
    }
    group.request(
        Action.PROPOSE,
        claims,
        _ -> group.spansRegions(),
        result -> taken.accept(result instanceof Result.Ok<Boolean> it && it.value()));
  }

  @Override
  public void lacks(ActorId actor, ClaimPosition through, Consumer<Result<Boolean>> done) {
    group.ask(
        DirectoryRequests.lacks(actor, through),
        ReplicaReads.READ_WEIGHT,
        false,
        Input::readBoolean,
        done);
  }

  @Override
  public void lookUp(ActorId actor, Consumer<Result<Location>> done) {
    group.ask(
        DirectoryRequests.lookUp(actor), ReplicaReads.READ_WEIGHT, false, Location::read, done);
  }

  @Override
  public void follow(ActorId actor, Location location) {
    changes.add(entry -> DirectoryRequests.addFollow(entry, actor, location));
  }

  @Override
  public void topology(Consumer<Result<Topology>> done) {
    group.ask(DirectoryRequests.topology(), ReplicaReads.READ_WEIGHT, false, Topology::read, done);
  }

  @Override
  public void propose(Topology next, Consumer<Result<Topology>> done) {
    changes.add(
        entry -> DirectoryRequests.addTopology(entry, next),
        in -> {
          boolean answered = in.readBoolean();
          Topology topology = Topology.read(in);
          return new Standing<>(
              new DirectoryState.Proposal(topology, answered).asResult(),
              topology.regions().size());
        },
        withAdvice(unlessGoneBack(done)));
  }

  /** An operator's commands wait for proposals, and must say what ends the wait. */
  private <T> Consumer<Result<T>> withAdvice(Consumer<Result<T>> done) {
    return result -> {
      List<String> absent = group.absentMembers().stream().map(Address::node).sorted().toList();
      done.accept(
          result instanceof Result.Failed<T> it && !it.forGood() && !absent.isEmpty()
              ? new Result.Failed<>(
                  "the directory needs most of its members, and these are down, cut off or still starting: %s. Start them, or mend the links. If they are dead, run the 'tern gone' command that 'tern status' prints"
                      .formatted(String.join(", ", absent)))
              : result);
    };
  }

  @Override
  public void check(Consumer<Result<DirectoryCheck>> done) {
    group.ask(
        DirectoryRequests.check(), ReplicaReads.READ_WEIGHT, false, DirectoryCheck::read, done);
  }

  /**
   * A second directory gets no answer, and so grants nothing if it knows of this region. Nor does a
   * node that has run one give any, since its names would replace true claims.
   */
  @Override
  public void answer(CheckAnswer answer, Consumer<Result<ClaimPosition>> done) {
    if (ranSecond.getAsBoolean()) {
      GroupClient.failSoon(loop, RAN_SECOND, done);
    } else if (group.mayBeOutgrown()) {
      group.refresh();
      GroupClient.failSoon(loop, NO_MEMBER, done);
    } else {
      changes.add(entry -> DirectoryRequests.addAnswer(entry, answer), ClaimPosition::read, done);
    }
  }

  /**
   * A region that once had all the members may come back on disks of that time, and run a second
   * directory. Its members cannot tell, but it lacks the regions that have joined since. A lone
   * region takes the directory as it is, since it may have accepted a loss.
   */
  private <T> Consumer<Result<Standing<T>>> unlessGoneBack(Consumer<Result<T>> done) {
    int known = knownRegions.getAsInt();
    return result ->
        done.accept(
            switch (result) {
              case Result.Ok<Standing<T>>(Standing<T> it) ->
                  known > 1 && it.regions() < known ? new Result.Failed<>(GONE_BACK) : it.value();
              case Result.Failed<Standing<T>>(String reason, boolean forGood) ->
                  new Result.Failed<>(reason, forGood);
            });
  }

  /** The members, from the leader. It fails while they are being changed. */
  public void members(Consumer<Result<List<Address>>> done) {
    group.request(Action.LIST_MEMBERS, new byte[0], in -> in.readList(Address::read), done);
  }
}
