package dev.tern.core.witness;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.link.CommitMark;
import dev.tern.core.port.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** For each shard of its own region, the latest mark that a host has made or been told. */
final class LatestCommitMarks {
  /** Less than a host lingers after it has drained, so that its last marks are saved. */
  private static final int SAVE_AFTER_MS = 100;

  /** The oldest are kept, since a witness that is back is told later marks before it is asked. */
  private static final int MOST_UNCHECKED = 8;

  private final Loop loop;
  private final Cluster cluster;
  private final CommitMark[] marks = new CommitMark[Limits.SHARDS];
  private final Map<Integer, List<CommitMark>> unchecked = new HashMap<>();
  private final Map<Long, Runnable> waiting = new LinkedHashMap<>();
  private CommitMarkStorage disk = CommitMarkStorage.NONE;
  private int region = -1;
  private boolean unsaved;
  private boolean saving;

  LatestCommitMarks(Loop loop, Cluster cluster) {
    this.loop = loop;
    this.cluster = cluster;
  }

  void keepOn(CommitMarkStorage own) {
    disk = own;
    region = -1;
  }

  CommitMark of(int shard) {
    load();
    return marks[shard];
  }

  /**
   * The last marks of earlier runs, which no owner is known to have looked for in its store. A
   * later run's mark may get here before that owner's question, or an answer may be lost.
   */
  List<CommitMark> unchecked(int shard) {
    load();
    return unchecked.getOrDefault(shard, List.of());
  }

  /** Says that the owner of this epoch has been shown them. */
  void checkedBy(int shard, long epoch) {
    if (epoch >= of(shard).epoch()) {
      unchecked.remove(shard);
    }
  }

  private void load() {
    if (region != cluster.region()) {
      region = cluster.region();
      Input found = new Input(disk.found());
      boolean ours = found.remaining() > 0 && found.readVarInt() == region;
      Arrays.setAll(marks, _ -> ours ? CommitMark.read(found) : CommitMark.NONE);
      unchecked.clear();
    }
  }

  void add(int shard, CommitMark mark) {
    if (mark.isAfter(of(shard))) {
      if (!mark.sameRun(marks[shard])
          && marks[shard].epoch() != 0
          && unchecked(shard).size() < MOST_UNCHECKED) {
        unchecked.computeIfAbsent(shard, _ -> new ArrayList<>(1)).add(marks[shard]);
      }
      marks[shard] = mark;
      if (!unsaved && disk != CommitMarkStorage.NONE) {
        unsaved = true;
        loop.scheduleMs(SAVE_AFTER_MS, this::save);
      }
    }
  }

  /** Runs a task once the present marks are on disk, unless its asker has a later one by then. */
  void afterSave(long asker, Runnable then) {
    if (waiting.isEmpty()) {
      loop.execute(this::save);
    }
    waiting.put(asker, then);
  }

  /** Marks of a store that has gone back are not saved. They would stop the right one too. */
  private void save() {
    if (saving || (!unsaved && waiting.isEmpty()) || cluster.storeTrust().stopped()) {
      return;
    }
    List<Runnable> served = List.copyOf(waiting.values());
    waiting.clear();
    unsaved = false;
    saving = true;
    Output out = new Output().writeVarLong(region);
    Arrays.stream(marks).forEach(it -> it.write(out));
    disk.save(
        out.toBytes(),
        () -> {
          saving = false;
          served.forEach(Runnable::run);
          save();
        });
  }
}
