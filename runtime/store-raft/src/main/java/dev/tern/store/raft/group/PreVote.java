package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to stand for election; JRaft then holds it. This is Raft's pre-vote: no term is
 * raised until a majority has lost the leader and would vote for this log. Unlike JRaft's own, it
 * acts on a broken connection at once, breaks ties, and waits for a vote that waits for a disk.
 */
final class PreVote {
  private static final Logger LOG = LoggerFactory.getLogger(PreVote.class);

  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final RaftEngine engine;
  private final RejoinProtocol admission;
  private final AdaptiveTimeout patience;
  final LongPredicate mayEnterTerm;
  private final StatusPoll poll;
  private @Nullable Address leader;
  private long leaderTerm;
  private long ledMs;
  private long quietUntilMs;
  private long nextGreetingMs;
  private @Nullable Address favourite;
  private long favouredMs;
  private int stepsUnderWay;

  PreVote(
      ReplicaContext context,
      ReplicaStorage disk,
      RaftEngine engine,
      RejoinProtocol admission,
      AdaptiveTimeout patience,
      boolean leaderExpected,
      LongPredicate mayEnterTerm) {
    this.mayEnterTerm = mayEnterTerm;
    this.patience = patience;
    this.context = context;
    this.disk = disk;
    this.engine = engine;
    this.admission = admission;
    poll = new StatusPoll(context);
    ledMs = nextGreetingMs = context.nowMs();
    quietUntilMs = ledMs + (leaderExpected ? context.timeoutMs() : 0);
  }

  @Nullable Address leader() {
    if (engine.holdsOffice()) {
      return context.self();
    }
    return leaderTerm == disk.ballot.getTerm() ? leader : null;
  }

  void heardLeader(Address sender, long term) {
    if (term != disk.ballot.getTerm()) {
      return;
    }
    if (term == leaderTerm) {
      patience.noteDelay(context.nowMs() - ledMs - 2L * context.tickMs());
    }
    ledMs = context.nowMs();
    if (term != leaderTerm || ledMs >= nextGreetingMs) {
      // Only a connection that this end dialled gives a hint when it breaks, so keep one open.
      context.send(sender, Kind.CONFIRMED, 0, out -> out.writeVarLong(term));
      nextGreetingMs = ledMs + 2L * context.timeoutMs();
    }
    favourite = null;
    leader = sender;
    leaderTerm = term;
    quietUntilMs = ledMs + timeoutMs();
    poll.close();
  }

  void stillLeads(Address sender, long term, int comingBytes) {
    if (sender.equals(leader) && term == leaderTerm) {
      patience.expect(comingBytes);
      heardLeader(sender, term);
    }
  }

  private int timeoutMs() {
    return context.timeoutMs() + patience.extraMs();
  }

  void disconnected(Address peer) {
    if (peer.equals(leader)) {
      quietUntilMs = context.nowMs();
      canvassIfDue();
    }
  }

  void tick(long lateMs) {
    // The time for which this process stood still says nothing about the leader.
    if (lateMs > context.tickMs() && leader != null) {
      quietUntilMs =
          Math.max(
              quietUntilMs, Math.min(ledMs + timeoutMs() + lateMs, context.nowMs() + timeoutMs()));
    }
    canvassIfDue();
  }

  private void canvassIfDue() {
    if (engine.holdsOffice()) {
      ledMs = context.nowMs();
      poll.close();
      return;
    }
    if (context.nowMs() < quietUntilMs) {
      return;
    }
    leader = null;
    GroupMembers roster = admission.roster();
    if (isBusy() || !admission.isVoter() || !roster.everyone().contains(context.self())) {
      poll.close();
      return;
    }
    if (context.nowMs() - poll.openedMs() > timeoutMs()) {
      poll.close();
    }
    poll.canvass(roster.everyone(), disk.end());
    standIfSupported();
  }

  void take(RaftEnvelope answer) {
    if (poll.take(answer)) {
      standIfSupported();
    }
  }

  private void standIfSupported() {
    Map<Address, ReplicaStatus> answers = poll.answers();
    boolean supported =
        admission
            .roster()
            .hasMajority(
                one ->
                    one.equals(context.self())
                        || (answers.containsKey(one) && answers.get(one).supports()));
    if (supported && !engine.holdsOffice()) {
      long ownTerm = disk.ballot.getTerm();
      long highestTerm = answers.values().stream().mapToLong(ReplicaStatus::term).max().orElse(0);
      if (mayEnterTerm.test(Math.max(ownTerm, highestTerm))) {
        step(context.self(), () -> engine.stand(ownTerm, highestTerm));
      }
    }
  }

  /** Whether this replica would vote for a log. If so, it leaves the field to the asker a while. */
  boolean supports(Address asker, LogPosition log) {
    if (leader() != null || isBusy() || !admission.mayVoteFor(log)) {
      return false;
    }
    // Equals who ask at the same moment would split the vote, so the first in order holds out. Not
    // for long: it may be unable to reach a majority.
    if (poll.isOpen()
        && log.equals(disk.end())
        && context.self().toString().compareTo(asker.toString()) < 0
        && context.nowMs() - ledMs < 3L * context.timeoutMs()) {
      return false;
    }
    // Backing two at once would have the second depose the first. Nor is a promise renewed at each
    // asking, or one who cannot reach a majority would keep the field for ever.
    long sinceMs = context.nowMs() - favouredMs;
    if (asker.equals(favourite) && sinceMs < 3L * timeoutMs()) {
      return true;
    }
    if (favourite != null && sinceMs < timeoutMs() / 2) {
      return false;
    }
    favour(asker);
    return true;
  }

  private void favour(Address candidate) {
    favourite = candidate;
    favouredMs = context.nowMs();
    keepQuiet();
  }

  /** Runs a part of an election that may wait for the disk. No other is begun meanwhile. */
  void step(Address candidate, Runnable blocking) {
    stepsUnderWay++;
    favour(candidate);
    context
        .background()
        .execute(
            () -> {
              try {
                blocking.run();
                context.background().await(disk.ballot.saved());
              } catch (RuntimeException e) {
                LOG.warn(
                    "An election in group {} was cut short: {}", context.settings().name(), e + "");
              } finally {
                context.loop().execute(() -> endStep(candidate));
              }
            });
  }

  private void endStep(Address candidate) {
    stepsUnderWay--;
    favour(candidate);
  }

  private boolean isBusy() {
    return stepsUnderWay > 0;
  }

  private void keepQuiet() {
    long spellMs = context.loop().random().nextInt(timeoutMs() / 2, timeoutMs());
    quietUntilMs = Math.max(quietUntilMs, context.nowMs() + spellMs);
    poll.close();
  }
}
