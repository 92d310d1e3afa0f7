package dev.tern.store.raft.adapter;

import dev.tern.core.port.Result;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store;
import dev.tern.store.raft.machine.CutEntries;
import dev.tern.store.raft.wire.StoreMessage;
import java.util.List;
import java.util.function.Consumer;

/** The {@link Cuts} port, over a region's replicated groups. Each step is an entry in every log. */
record RaftCuts(List<GroupClient> groups) implements Cuts {
  /** One page to a message, so that other reads pass between two. */
  private static final int PAGE_WEIGHT = ReplicaReads.PACK_WEIGHT;

  @Override
  public void step(long cut, Step step, Consumer<Result<Status>> done) {
    byte[] entry =
        switch (step) {
          case SURVEY, PAUSE -> CutEntries.pin(0);
          case PIN, KEEP -> CutEntries.pin(cut);
          case RELEASE -> CutEntries.release(cut);
        };
    Cuts.inEveryGroup(
        groups.size(),
        (group, answer) ->
            groups.get(group).request(StoreMessage.Action.PROPOSE, entry, Status::read, answer),
        done);
  }

  @Override
  public void scan(long cut, int shard, byte[] from, Consumer<Result<Rows>> done) {
    groups
        .get(Store.groupOf(shard, groups.size()))
        .ask(CutEntries.scan(cut, shard, from), PAGE_WEIGHT, false, Rows::read, done);
  }
}
