package dev.tern.store.raft.adapter;

import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Result;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store;
import dev.tern.store.raft.machine.CutEntries;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link Cuts} port, over a region's replicated groups. Each step is an entry in every log. */
record RaftCuts(ShardRoutes routes, CutNumber heard) implements Cuts {
  private record Passed(Status status, int openGroups) {}

  /** A group's rows of a shard, or else the group to ask. */
  private record Found(@Nullable Rows rows, int peer) {}

  /** One page to a message, so that other reads pass between two. */
  private static final int PAGE_WEIGHT = ReplicaReads.PACK_WEIGHT;

  @Override
  public long latestHeard() {
    return heard.get();
  }

  @Override
  public void step(long cut, Step step, Consumer<Result<Status>> done) {
    byte[] entry =
        switch (step) {
          case SURVEY, PAUSE -> CutEntries.pin(0);
          case PIN, KEEP -> CutEntries.pin(cut);
          case RELEASE -> CutEntries.release(cut);
        };
    routes
        .client(0)
        .propose(
            entry,
            in -> new Passed(Status.read(in), in.readVarInt()),
            result -> {
              switch (result) {
                case Result.Ok<Passed>(Passed first) -> stepOthers(first, entry, done);
                case Result.Failed<Passed>(String reason, boolean forGood) ->
                    done.accept(new Result.Failed<>(reason, forGood));
              }
            });
  }

  /** No shard was in a further group at the cut, since opening that came after it. */
  private void stepOthers(Passed first, byte[] entry, Consumer<Result<Status>> done) {
    Cuts.inEveryGroup(
        first.openGroups(),
        (group, answer) -> {
          if (group == 0) {
            answer.accept(new Result.Ok<>(first.status()));
          } else {
            routes.client(group).propose(entry, Status::read, answer);
          }
        },
        done);
  }

  /** It follows the shard from its first group, as far as that had moved at the cut. */
  @Override
  public void scan(long cut, int shard, byte[] from, Consumer<Result<Rows>> done) {
    scan(
        Store.groupOf(shard, routes.layout().founded()),
        false,
        evenIfSealed -> CutEntries.scan(cut, shard, from, evenIfSealed),
        done);
  }

  private void scan(
      int group,
      boolean sentBack,
      Function<Boolean, byte[]> question,
      Consumer<Result<Rows>> done) {
    routes
        .client(group)
        .ask(
            question.apply(sentBack),
            PAGE_WEIGHT,
            false,
            in ->
                in.readBoolean()
                    ? new Found(Rows.read(in), group)
                    : new Found(null, in.readVarInt()),
            result -> {
              switch (result) {
                case Result.Ok<Found>(Found it) when it.rows() instanceof Rows rows ->
                    done.accept(new Result.Ok<>(rows));
                case Result.Ok<Found> _ when sentBack ->
                    done.accept(new Result.Failed<>("no group had a shard at the cut", true));
                case Result.Ok<Found>(Found it) ->
                    scan(it.peer(), it.peer() < group, question, done);
                case Result.Failed<Found>(String reason, boolean forGood) ->
                    done.accept(new Result.Failed<>(reason, forGood));
              }
            });
  }
}
