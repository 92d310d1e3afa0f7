package dev.tern.store.raft.machine;

import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.store.Store;
import dev.tern.store.raft.machine.ShardCustody.Phase;
import dev.tern.store.raft.table.ShardState;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * What each {@link MoveStep} does to a group. A standby replays them, so they go only by what a
 * fill copies. journal/store-growth.md has the argument.
 */
record MoveRules(RegionRules rules, Tables tables, Tables.Writer writer) {
  /** Returns a {@link MoveStep.Reply}, up to its vector. */
  Output apply(MoveStep step, long leastEpoch) throws IOException {
    ShardCustody custody = ShardCustody.of(step.shard(), rules, tables);
    long coldStart = ColdStartRow.read(tables);
    boolean inTurn = isInTurn(step, custody);
    if (inTurn && !(step.action() instanceof MoveStep.Look)) {
      carryOut(step, custody, coldStart, leastEpoch);
      custody.save(tables, writer);
      Check.that(
          rules.serves(step.shard(), tables.state(step.shard()))
              == (custody.phase == Phase.HELD || custody.phase == Phase.LEAVING),
          "a group would serve a shard that it does not hold, or the reverse");
    }
    return custody.write(new Output().writeBoolean(inTurn)).writeLong(coldStart);
  }

  /**
   * The group may have lost entries. So a shard that was arriving may have been taken already, and
   * is taken no more; and one that is sealed has an epoch to end.
   */
  void startCold(UnaryOperator<ShardState> end) throws IOException {
    for (ShardCustody it : ShardCustody.logged(tables)) {
      it.shownColdStart = Store.NO_COLD_START;
      it.pages = ShardCustody.SPOILED;
      it.sealed = end.apply(it.sealed);
      it.save(tables, writer);
    }
  }

  private static boolean isInTurn(MoveStep step, ShardCustody was) {
    long move = step.move();
    return switch (step.action()) {
      case MoveStep.Look _ -> true;
      case MoveStep.Leave _ -> was.is(Phase.HELD, move - 1);
      case MoveStep.Expect _ -> was.phase == Phase.AWAY && !was.taken && was.move < move;
      case MoveStep.Copy it -> was.is(Phase.ARRIVING, move) && was.pages == it.page();
      case MoveStep.Seal _ -> was.is(Phase.LEAVING, move);
      case MoveStep.Take it -> was.is(Phase.ARRIVING, move) && was.pages == it.pages();
      case MoveStep.Refuse _ -> !was.taken && was.move <= move;
      case MoveStep.Resume _ -> was.is(Phase.LEAVING, move) || was.is(Phase.SEALED, move);
      case MoveStep.Release _ -> was.is(Phase.SEALED, move);
      case MoveStep.Discard _ -> was.is(Phase.RELEASED, move) || was.is(Phase.DISCARDING, move);
      case MoveStep.Erased it -> was.phase == Phase.AWAY && was.erasedThrough < it.mark();
    };
  }

  private void carryOut(MoveStep step, ShardCustody custody, long coldStart, long leastEpoch) {
    int shard = step.shard();
    ShardState state = tables.state(shard);
    switch (step.action()) {
      case MoveStep.Look _ -> {}
      case MoveStep.Leave it -> {
        Check.that(it.target() > rules.group(), "a shard would move to an earlier group");
        enter(custody, Phase.LEAVING, step.move(), it.target());
      }
      case MoveStep.Expect it -> {
        writer.reset(shard, state.awayIn(it.source()));
        enter(custody, Phase.ARRIVING, step.move(), it.source());
        custody.pages = 0;
      }
      case MoveStep.Copy it -> {
        write(shard, it.rows());
        custody.pages++;
      }
      case MoveStep.Seal it -> {
        long least = Math.max(1, leastEpoch);
        custody.sealed =
            state.epoch() < least ? new ShardState(least, state.assignment(), 0).ended() : state;
        writer.reset(shard, custody.sealed.awayIn(custody.peer));
        custody.phase = Phase.SEALED;
        custody.shownColdStart = custody.coldStartUnder(coldStart);
        custody.peerColdStart = it.targetColdStart();
      }
      case MoveStep.Take it -> {
        writer.reset(shard, it.state());
        custody.phase = Phase.HELD;
        custody.taken = true;
        custody.shownColdStart = it.coldStart();
      }
      case MoveStep.Refuse _ -> {
        custody.phase = custody.phase == Phase.AWAY ? Phase.AWAY : Phase.DISCARDING;
        custody.move = step.move() + 1;
      }
      case MoveStep.Resume it -> {
        if (custody.phase == Phase.SEALED) {
          unseal(custody, it.targetColdStart());
        }
        enter(custody, Phase.HELD, step.move() + 1, rules.group());
      }
      case MoveStep.Release _ -> custody.phase = Phase.RELEASED;
      case MoveStep.Discard it -> {
        write(shard, it.rows());
        custody.phase = it.last() ? Phase.AWAY : Phase.DISCARDING;
      }
      case MoveStep.Erased it -> custody.erasedThrough = it.mark();
    }
  }

  private static void enter(ShardCustody custody, Phase phase, long move, int peer) {
    custody.phase = phase;
    custody.move = move;
    custody.peer = peer;
  }

  /** A target that has started cold may have served the shard, so that counts as the shard's. */
  private void unseal(ShardCustody custody, long targetColdStart) {
    boolean warm = targetColdStart == custody.peerColdStart;
    writer.reset(custody.shard(), warm ? custody.sealed : custody.sealed.endedButForLateBatches());
    custody.shownColdStart = warm ? custody.shownColdStart : targetColdStart;
  }

  private void write(int shard, List<MoveStep.Row> rows) {
    for (MoveStep.Row row : rows) {
      if (row.value() instanceof byte[] value) {
        SingleWrites.put(shard, row.key(), value, tables, writer);
      } else {
        SingleWrites.delete(shard, row.key(), tables, writer);
      }
    }
  }
}
