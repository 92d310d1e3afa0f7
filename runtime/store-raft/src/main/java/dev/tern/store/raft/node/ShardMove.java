package dev.tern.store.raft.node;

import dev.tern.api.spi.Input;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.LogVector;
import dev.tern.store.raft.adapter.GroupClient;
import dev.tern.store.raft.adapter.ShardRoutes;
import dev.tern.store.raft.group.ReplicaResult;
import dev.tern.store.raft.machine.MoveStep;
import dev.tern.store.raft.machine.ShardCustody;
import dev.tern.store.raft.machine.ShardCustody.Phase;
import dev.tern.store.raft.machine.ShardExport;
import dev.tern.store.raft.machine.TableMachine;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to move a shard out of a group that this node leads, or to clear up after one. No
 * step is ever sent twice: any failure ends the attempt, and the logs then say what is left to do.
 */
final class ShardMove {
  private static final Logger LOG = LoggerFactory.getLogger(ShardMove.class);

  /** The shard is sealed once what was written during a pass took no longer than this to send. */
  private static final long SHORT_PASS_MS = 200;

  private static final int MOST_PASSES = 30;

  /** What a move works with. */
  record Source(
      Loop loop,
      DiskWorkers workers,
      ShardRoutes routes,
      LocalReplica replica,
      TableMachine machine,
      int group,
      ShippingService shipping,
      Consumer<String> wentBack) {}

  private final Source source;
  private final int shard;
  private final Consumer<@Nullable ShardCustody> done;
  private ShardCustody custody;
  private LogVector needs = LogVector.NONE;
  private @Nullable ShardExport export;
  private long targetColdStart;
  private long pages;
  private long pagesBeforePass;
  private int passes;
  private int leftOfPass;
  private long passBeganMs;

  /** {@code done} is told how the shard then stands here, or null if that is not known. */
  ShardMove(Source source, ShardCustody custody, Consumer<@Nullable ShardCustody> done) {
    this.source = source;
    this.shard = custody.shard();
    this.custody = custody;
    this.done = done;
  }

  void moveTo(int target) {
    here(custody.move() + 1, new MoveStep.Leave(target), this::begin);
  }

  /** Finishes whatever an earlier attempt has left. */
  void settle() {
    here(
        custody.move(),
        new MoveStep.Look(),
        () -> {
          switch (custody.phase()) {
            case LEAVING, SEALED -> askForOutcome();
            case DISCARDING -> discard();
            case HELD, ARRIVING, RELEASED, AWAY -> end(custody);
          }
        });
  }

  /**
   * Finds out whether the standby itself holds all that the peer has logged so far, and so each
   * shard that was released to it. Its spare's word is not enough, since the standby may be all
   * that is left of the region. {@code then} is told only if it does.
   */
  void awaitStandby(Runnable then) {
    there(
        new MoveStep.Look(),
        _ ->
            source
                .shipping()
                .askStandby(
                    custody.peer(),
                    needs,
                    holds -> {
                      if (holds) {
                        then.run();
                      } else {
                        end(custody);
                      }
                    }));
  }

  /** Deletes the rows of a released shard, which the standby must hold in its new group. */
  void discard() {
    discard(new byte[0]);
  }

  private void askForOutcome() {
    there(
        new MoveStep.Refuse(),
        target -> {
          if (target.custody().taken()) {
            long move = custody.move();
            // Another leader may have sealed it since this one last looked.
            here(move, new MoveStep.Look(), () -> settleTaken(move));
          } else {
            resume(target.coldStart());
          }
        });
  }

  /** A group takes a shard only once its source has sealed it, and none is resumed after that. */
  private void settleTaken(long move) {
    if (custody.is(Phase.SEALED, move)) {
      LOG.info("Shard {} had moved before its source was told", shard);
      release();
      return;
    }
    if (custody.is(Phase.LEAVING, move)) {
      source
          .wentBack()
          .accept(
              "store group %d saw group %d hand it shard %d"
                  .formatted(custody.peer(), source.group(), shard));
    }
    end(custody);
  }

  private void resume(long coldStart) {
    LOG.info("A move of shard {} was given up while it was {}", shard, custody.phase());
    here(custody.move(), new MoveStep.Resume(coldStart), () -> end(custody));
  }

  private void begin() {
    thereInTurn(
        new MoveStep.Expect(source.group()),
        target -> {
          targetColdStart = target.coldStart();
          export = new ShardExport(source.machine(), shard);
          copy(export);
        });
  }

  private void copy(ShardExport from) {
    read(
        from::next,
        page -> {
          if (page.rows().isEmpty()) {
            copied(from, page);
          } else {
            thereInTurn(new MoveStep.Copy(pages++, page.rows()), _ -> copied(from, page));
          }
        });
  }

  private void copied(ShardExport from, ShardExport.Page page) {
    leftOfPass -= page.rows().size();
    boolean sealed = custody.phase() == Phase.SEALED;
    if (sealed && page.last()) {
      thereInTurn(custody.handOver(pages), _ -> release());
    } else if (sealed || from.backlog() < 0 || (leftOfPass > 0 && !page.last())) {
      copy(from);
    } else {
      endPass(from);
    }
  }

  private void endPass(ShardExport from) {
    long nowMs = source.loop().millis();
    // A pass of one page can be no shorter, however slow the target is.
    boolean wasShort =
        passes > 0 && (nowMs - passBeganMs <= SHORT_PASS_MS || pages <= pagesBeforePass + 1);
    if (from.backlog() == 0 || wasShort) {
      here(custody.move(), new MoveStep.Seal(targetColdStart), () -> copy(from));
    } else if (++passes > MOST_PASSES) {
      LOG.warn("Shard {} is written to faster than it can be copied, so it stays for now", shard);
      end(null);
    } else {
      passBeganMs = nowMs;
      pagesBeforePass = pages;
      leftOfPass = from.backlog();
      copy(from);
    }
  }

  private void release() {
    here(
        custody.move(),
        new MoveStep.Release(),
        () -> {
          if (source.shipping().hasNoStandby(needs)) {
            discard();
          } else {
            end(custody);
          }
        });
  }

  private void discard(byte[] from) {
    read(
        () -> ShardExport.leftovers(source.machine(), shard, from),
        page ->
            here(
                custody.move(),
                new MoveStep.Discard(page.rows(), page.last()),
                () -> {
                  if (page.last()) {
                    end(custody);
                  } else {
                    discard(StoreKeys.after(page.rows().getLast().key()));
                  }
                }));
  }

  /** Through this very replica, whose machine has therefore applied the step by then. */
  private void here(long move, MoveStep.Action action, Runnable then) {
    source
        .replica()
        .propose(
            new MoveStep(shard, move, action).entry(needs),
            outcome -> {
              if (!(outcome instanceof ReplicaResult.Done logged)) {
                end(null);
                return;
              }
              heard(
                  GroupClient.decode(
                      new Result.Ok<>(new Input(logged.result())), MoveStep.Reply::read),
                  ifInTurn(
                      reply -> {
                        custody = reply.custody();
                        then.run();
                      }));
            });
  }

  private void thereInTurn(MoveStep.Action action, Consumer<MoveStep.Reply> then) {
    there(action, ifInTurn(then));
  }

  private void there(MoveStep.Action action, Consumer<MoveStep.Reply> then) {
    source
        .routes()
        .client(custody.peer())
        .propose(
            new MoveStep(shard, custody.move(), action).entry(needs),
            MoveStep.Reply::read,
            result -> heard(result, then));
  }

  private Consumer<MoveStep.Reply> ifInTurn(Consumer<MoveStep.Reply> then) {
    return reply -> {
      if (reply.applied()) {
        then.accept(reply);
      } else {
        end(null);
      }
    };
  }

  private void heard(Result<MoveStep.Reply> result, Consumer<MoveStep.Reply> then) {
    if (result instanceof Result.Ok<MoveStep.Reply>(MoveStep.Reply reply)) {
      needs = needs.merge(reply.vector());
      then.accept(reply);
    } else {
      end(null);
    }
  }

  private <T> void read(DiskWorkers.DiskRead<T> reading, Consumer<T> then) {
    source.workers().read(source.loop(), reading, then, () -> end(null));
  }

  private void end(@Nullable ShardCustody outcome) {
    if (export != null) {
      export.close();
    }
    done.accept(outcome);
  }
}
