package dev.tern.core.shard;

import java.util.ArrayList;
import java.util.List;

/** The replies, messages and next steps that wait for one commit or fence check. */
final class OutputGate {
  private final List<Shard> shards = new ArrayList<>();
  private final List<Runnable> outputs = new ArrayList<>();

  void hold(Shard shard, Runnable output) {
    shards.add(shard);
    outputs.add(output);
  }

  /** Takes on another gate's outputs, after its own. */
  OutputGate followedBy(OutputGate later) {
    shards.addAll(later.shards);
    outputs.addAll(later.outputs);
    return this;
  }

  int size() {
    return outputs.size();
  }

  /** Has all but what belongs to a lost shard wait for that shard's open commit instead. */
  void moveToOpenCommit() {
    for (int i = 0; i < outputs.size(); i++) {
      if (!shards.get(i).closed()) {
        shards.get(i).afterCommit(outputs.get(i));
      }
    }
  }

  /** Lets out, in order, all but what belongs to a shard that has since been lost. */
  void open() {
    for (int i = 0; i < outputs.size(); i++) {
      shards.get(i).run(outputs.get(i));
    }
  }
}
