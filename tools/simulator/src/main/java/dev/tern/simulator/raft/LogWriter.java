package dev.tern.simulator.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** JRaft's {@code LogManager}: the log as it stands in memory, and the thread that writes it. */
final class LogWriter {
  private final SimRaftNode node;
  private final LogStorage storage;
  private final SimThreads.Serial thread;
  private final ConfigurationManager configurations = new ConfigurationManager();
  private final NavigableMap<Long, LogEntry> unwritten = new TreeMap<>();
  private long firstIndex;
  private long lastIndex;
  private LogId snapshot = new LogId(0, 0);
  private boolean failed;

  /** Appends that the thread has yet to take up. It writes them with one fsync. */
  private @Nullable Batch open;

  private record Batch(List<LogEntry> entries, List<Consumer<Boolean>> listeners) {}

  LogWriter(SimRaftNode node, LogStorage storage) {
    this.node = node;
    this.storage = storage;
    thread = node.library.threads().diskThread();
    LogStorageOptions options = new LogStorageOptions();
    options.setConfigurationManager(configurations);
    storage.init(options);
    firstIndex = storage.getFirstLogIndex();
    lastIndex = storage.getLastLogIndex();
  }

  long firstIndex() {
    return firstIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  long snapshotIndex() {
    return snapshot.getIndex();
  }

  boolean carriesOnFromSnapshot() {
    return firstIndex <= snapshotIndex() + 1 && snapshotIndex() <= lastIndex;
  }

  ConfigurationEntry configurationAt(long index) {
    return configurations.get(index);
  }

  ConfigurationEntry lastConfiguration() {
    return configurations.getLastConfiguration();
  }

  @Nullable LogEntry entry(long index) {
    if (index < firstIndex || index > lastIndex) {
      return null;
    }
    LogEntry entry = unwritten.containsKey(index) ? unwritten.get(index) : storage.getEntry(index);
    if (entry == null) {
      node.failSoon("entry " + index + " cannot be read");
    }
    return entry;
  }

  /** 0 if the entry is not here. */
  long term(long index) {
    if (index == snapshot.getIndex()) {
      return snapshot.getTerm();
    }
    return entry(index) instanceof LogEntry entry ? entry.getId().getTerm() : 0;
  }

  /** Waits until all is written. */
  LogId flush() {
    thread.finish();
    return new LogId(lastIndex, term(lastIndex));
  }

  /** Appends entries that follow the last, and tells later whether they were written. */
  void append(List<LogEntry> entries, Consumer<Boolean> written) {
    for (LogEntry entry : entries) {
      lastIndex = entry.getId().getIndex();
      unwritten.put(lastIndex, entry);
      if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
        List<PeerId> former = Objects.requireNonNullElse(entry.getOldPeers(), List.of());
        configurations.add(
            new ConfigurationEntry(
                entry.getId(), new Configuration(entry.getPeers()), new Configuration(former)));
      }
    }
    if (open == null) {
      Batch batch = new Batch(new ArrayList<>(), new ArrayList<>());
      open = batch;
      thread.execute(() -> write(batch));
    }
    open.entries().addAll(entries);
    open.listeners().add(written);
  }

  /** Appends a leader's entries, in place of any that conflict with them. */
  void overwrite(List<LogEntry> entries, long appliedIndex, Consumer<Boolean> written) {
    if (entries.getLast().getId().getIndex() <= appliedIndex) {
      node.library.threads().execute(() -> written.accept(true));
      return;
    }
    int known = 0;
    for (LogEntry entry : entries) {
      long index = entry.getId().getIndex();
      if (term(index) == entry.getId().getTerm()) {
        known++;
      } else {
        if (index <= lastIndex && index > appliedIndex) {
          node.library.world().count("raft: a follower's entries were overwritten");
          lastIndex = index - 1;
          unwritten.tailMap(index).clear();
          configurations.truncateSuffix(index - 1);
          change(() -> storage.truncateSuffix(index - 1));
        }
        break;
      }
    }
    append(entries.subList(known, entries.size()), written);
  }

  private void write(Batch batch) {
    open = open == batch ? null : open;
    List<LogEntry> entries = batch.entries();
    attempt(() -> storage.appendEntries(entries) == entries.size());
    if (!failed) {
      entries.forEach(entry -> unwritten.remove(entry.getId().getIndex(), entry));
    }
    batch.listeners().forEach(listener -> listener.accept(!failed));
  }

  /** Keeps the log since the snapshot before this one, if the log leads up to this one. */
  void setSnapshot(SnapshotMeta meta) {
    long index = meta.getLastIncludedIndex();
    long formerIndex = snapshot.getIndex();
    if (index <= formerIndex) {
      return;
    }
    long termInLog = term(index);
    snapshot = new LogId(index, meta.getLastIncludedTerm());
    configurations.setSnapshot(
        new ConfigurationEntry(
            snapshot,
            new Configuration(SimRaftNode.parse(meta.getPeersList())),
            new Configuration(SimRaftNode.parse(meta.getOldPeersList()))));
    if (termInLog == 0) {
      dropBefore(index + 1);
    } else if (termInLog != snapshot.getTerm()) {
      firstIndex = index + 1;
      lastIndex = index;
      unwritten.clear();
      configurations.truncatePrefix(firstIndex);
      configurations.truncateSuffix(lastIndex);
      change(() -> storage.reset(index + 1));
    } else if (formerIndex > 0) {
      dropBefore(formerIndex + 1);
    }
  }

  private void dropBefore(long index) {
    firstIndex = Math.max(firstIndex, index);
    lastIndex = Math.max(lastIndex, index - 1);
    unwritten.headMap(index).clear();
    configurations.truncatePrefix(index);
    change(() -> storage.truncatePrefix(index));
  }

  private void change(BooleanSupplier change) {
    open = null;
    thread.execute(() -> attempt(change));
  }

  private void attempt(BooleanSupplier change) {
    if (!failed && !change.getAsBoolean()) {
      failed = true;
      node.failSoon("the log cannot be written");
    }
  }
}
