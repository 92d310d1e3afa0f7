package dev.tern.simulator.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import dev.tern.core.port.Loop;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One term of leading: counting acknowledgements, changing the members by joint consensus, and
 * handing over. In JRaft this is the {@code BallotBox} and the {@code ConfigurationCtx}.
 */
final class LeaderTerm {
  /** An entry needs a majority of those who were the members when it was appended. */
  private record Uncommitted(ConfigurationEntry members, Set<PeerId> holders) {}

  private final SimRaftNode node;
  private final Loop loop;
  private final int timeoutMs;
  private final Map<PeerId, FollowerFeed> feeds = new LinkedHashMap<>();
  private final NavigableMap<Long, Uncommitted> uncommitted = new TreeMap<>();
  private final Set<PeerId> catchingUp = new LinkedHashSet<>();
  private Configuration wanted = new Configuration();
  private @Nullable Closure changeDone;
  private boolean changing;
  private boolean ended;

  LeaderTerm(SimRaftNode node) {
    this.node = node;
    loop = node.library.loop();
    timeoutMs = node.options.getElectionTimeoutMs();
  }

  /** A leader's first entry repeats the members, and so resumes a change that was under way. */
  void begin() {
    long term = node.term;
    SimRaftNode.everyone(node.members).forEach(this::feed);
    if (!node.members.isStable()) {
      node.library.world().count("raft: a new leader resumed a change of members");
    }
    changing = true;
    wanted = node.members.getConf();
    appendMembers(node.members.getOldConf(), () -> node.options.getFsm().onLeaderStart(term));
    checkQuorum();
  }

  void end() {
    ended = true;
    node.machine.abandonClosures();
    feeds.values().forEach(FollowerFeed::stop);
    if (changeDone != null) {
      node.answer(changeDone, RaftError.EPERM, "Leader stepped down.");
    }
  }

  private void feed(PeerId follower) {
    if (!follower.equals(node.self) && !feeds.containsKey(follower)) {
      feeds.put(follower, new FollowerFeed(node, this, follower));
    }
  }

  private void checkQuorum() {
    if (ended) {
      return;
    }
    int leaseMs = node.options.getLeaderLeaseTimeoutMs();
    if (SimRaftNode.hasMajority(node.members, it -> it.equals(node.self) || heard(it, leaseMs))) {
      loop.scheduleMs(timeoutMs / 2, this::checkQuorum);
    } else {
      node.library.world().count("raft: a leader lost its majority");
      node.stepDown(node.term);
    }
  }

  private boolean heard(PeerId follower, int withinMs) {
    return feeds.get(follower) instanceof FollowerFeed feed && feed.silenceMs() <= withinMs;
  }

  void append(Task task) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setData(task.getData());
    append(entry, node.members, task.getDone());
  }

  private void append(LogEntry entry, ConfigurationEntry members, Closure done) {
    long index = node.log.lastIndex() + 1;
    entry.setId(new LogId(index, node.term));
    uncommitted.put(index, new Uncommitted(members, new HashSet<>()));
    node.machine.await(index, done);
    node.log.append(
        List.of(entry),
        written -> {
          if (written) {
            acknowledge(node.self, index, index);
          }
        });
  }

  void replicate() {
    List.copyOf(feeds.values()).forEach(FollowerFeed::sendEntries);
  }

  /** As in JRaft, an acknowledgement stands even if its sender then loses its disk. */
  void acknowledge(PeerId holder, long firstIndex, long lastIndex) {
    long committedIndex = 0;
    for (var entry : uncommitted.subMap(firstIndex, true, lastIndex, true).entrySet()) {
      Set<PeerId> holders = entry.getValue().holders();
      holders.add(holder);
      if (!ended && SimRaftNode.hasMajority(entry.getValue().members(), holders::contains)) {
        committedIndex = entry.getKey();
      }
    }
    uncommitted.headMap(committedIndex, true).clear();
    node.machine.commit(committedIndex);
  }

  void changeMembers(Configuration members, Closure done) {
    if (changing || members.equals(node.members.getConf())) {
      node.answer(done, changing ? RaftError.EBUSY : RaftError.SUCCESS, "Doing another change");
      return;
    }
    changing = true;
    wanted = members;
    changeDone = done;
    members.getPeers().stream().filter(it -> !node.members.contains(it)).forEach(catchingUp::add);
    catchingUp.forEach(this::feed);
    if (catchingUp.isEmpty()) {
      appendMembers(node.members.getConf(), () -> {});
    } else {
      loop.scheduleMs(timeoutMs, () -> checkNewcomers(done));
    }
  }

  private void checkNewcomers(Closure change) {
    if (ended || change != changeDone || catchingUp.isEmpty()) {
      return;
    }
    if (catchingUp.stream().allMatch(newcomer -> heard(newcomer, timeoutMs))) {
      loop.scheduleMs(timeoutMs, () -> checkNewcomers(change));
    } else {
      node.library.world().count("raft: a newcomer failed to catch up");
      endChange(RaftError.ECATCHUP);
    }
  }

  /** JRaft takes a newcomer to have caught up while it is still a thousand entries behind. */
  void progressed(PeerId follower, long matchedIndex) {
    if (matchedIndex + node.options.getCatchupMargin() >= node.log.lastIndex()
        && catchingUp.remove(follower)
        && catchingUp.isEmpty()) {
      appendMembers(node.members.getConf(), () -> {});
    }
  }

  private void appendMembers(Configuration former, Runnable afterwards) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setPeers(wanted.listPeers());
    entry.setOldPeers(former.listPeers());
    node.trace("appends the members " + wanted + (former.isEmpty() ? "" : " with " + former));
    append(
        entry,
        new ConfigurationEntry(new LogId(), wanted, former),
        status -> {
          if (status.isOk()) {
            if (former.isEmpty()) {
              endChange(RaftError.SUCCESS);
            } else {
              appendMembers(new Configuration(), () -> {});
            }
            afterwards.run();
          }
        });
    node.noteMembers();
    node.library.onDelicateStep().run();
    replicate();
  }

  private void endChange(RaftError outcome) {
    changing = false;
    catchingUp.clear();
    for (PeerId follower : List.copyOf(feeds.keySet())) {
      if (!node.members.contains(follower)) {
        feeds.remove(follower).stop();
      }
    }
    if (changeDone != null) {
      node.answer(changeDone, outcome, "A peer failed to catch up.");
      changeDone = null;
    }
    if (!node.members.contains(node.self)) {
      node.library.world().count("raft: a leader removed itself");
      node.resign();
    }
  }

  Status transferTo(PeerId successor) {
    if (changing) {
      return new Status(RaftError.EBUSY, "Changing the configuration");
    }
    if (successor.equals(node.self)) {
      return Status.OK();
    }
    if (!(feeds.get(successor) instanceof FollowerFeed feed)) {
      return new Status(RaftError.EINVAL, "Not in current configuration");
    }
    node.state = State.STATE_TRANSFERRING;
    node.machine.tell(it -> it.onLeaderStop(new Status(RaftError.EBUSY, "transferring")));
    feed.wakeAt(node.log.lastIndex());
    loop.scheduleMs(timeoutMs, () -> abandonTransfer(feed));
    return Status.OK();
  }

  private void abandonTransfer(FollowerFeed successor) {
    if (!ended) {
      long term = node.term;
      node.library.world().count("raft: a handover timed out");
      successor.wakeAt(Long.MAX_VALUE);
      node.state = State.STATE_LEADER;
      node.machine.tell(it -> it.onLeaderStart(term));
    }
  }

  void wakeSuccessor() {
    feeds.values().stream()
        .filter(feed -> node.members.contains(feed.follower))
        .max(Comparator.comparingLong(FollowerFeed::nextIndex))
        .ifPresent(FollowerFeed::wake);
  }
}
