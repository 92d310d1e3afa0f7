package dev.tern.core.host;

import dev.tern.core.activation.Activations;
import dev.tern.core.call.CallMessage;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.IdleActorArena;
import dev.tern.core.shard.Shard;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the calls that arrive together, and brings their actors into the processor's cache before
 * any of them runs. Finding one idle actor is a chain of ten cache misses. Taken a step at a time
 * for many calls, the misses overlap. Nothing is changed here, and the messages keep their order.
 */
final class CallPrefetch {
  private static final int MOST_CALLS = 32;

  private final Loop loop;
  private final HostedShards slots;
  private final IdleActorArena shelf;
  private final BiConsumer<Peer, CallMessage> receiver;
  private final Peer[] senders = new Peer[MOST_CALLS];
  private final CallMessage.Call[] calls = new CallMessage.Call[MOST_CALLS];
  private final @Nullable Activations<?>[] tables = new Activations<?>[MOST_CALLS];
  private final @Nullable OpenShard[] shards = new OpenShard[MOST_CALLS];
  private final int[] items = new int[MOST_CALLS];
  private int count;
  private int passed;
  private boolean scheduled;

  /** Only written, so that the compiler keeps the reads. */
  int touched;

  CallPrefetch(
      Loop loop, HostedShards slots, IdleActorArena shelf, BiConsumer<Peer, CallMessage> receiver) {
    this.loop = loop;
    this.slots = slots;
    this.shelf = shelf;
    this.receiver = receiver;
  }

  void receive(Peer from, CallMessage message) {
    if (!(message instanceof CallMessage.Call call)) {
      passOn();
      receiver.accept(from, message);
      return;
    }
    if (count == MOST_CALLS) {
      passOn();
    }
    senders[count] = from;
    calls[count++] = call;
    schedule();
  }

  private void schedule() {
    if (!scheduled && count > 0) {
      scheduled = true;
      loop.execute(this::endTurn);
    }
  }

  private void endTurn() {
    scheduled = false;
    try {
      passOn();
    } finally {
      schedule();
    }
  }

  @SuppressWarnings("NullAway") // Nothing is read beyond the count.
  private void passOn() {
    if (passed == 0 && count > 1) {
      prefetch();
    }
    while (passed < count) {
      Peer from = senders[passed];
      CallMessage.Call call = calls[passed];
      senders[passed] = null;
      calls[passed++] = null;
      receiver.accept(from, call);
    }
    passed = 0;
    count = 0;
  }

  /** Each loop is short, or the processor could not look far enough ahead to overlap its misses. */
  private void prefetch() {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      shards[i] = slots.serving(calls[i].actor().shard());
    }
    for (int i = 0; i < count; i++) {
      sum += shards[i] instanceof OpenShard it ? it.shard().number() : 0;
    }
    for (int i = 0; i < count; i++) {
      tables[i] = shards[i] instanceof OpenShard it ? it.calledIn(calls[i].actor()) : null;
    }
    for (int i = 0; i < count; i++) {
      sum += tables[i] instanceof Activations<?> it ? it.restingCount() : 0;
    }
    for (int i = 0; i < count; i++) {
      sum += tables[i] instanceof Activations<?> it ? it.prefetch(calls[i].actor()) : 0;
    }
    for (int i = 0; i < count; i++) {
      sum += shards[i] instanceof OpenShard it ? it.prefetch(calls[i].actor()) : 0;
    }
    for (int i = 0; i < count; i++) {
      // Only writes bear a date.
      sum +=
          calls[i].bornMs() != 0 && shards[i] instanceof OpenShard it
              ? prefetchForWrite(it.shard())
              : 0;
      shards[i] = null;
    }
    for (int i = 0; i < count; i++) {
      items[i] =
          tables[i] instanceof Activations<?> it
              ? it.likelyItem(calls[i].actor())
              : IdleActorArena.NONE;
      tables[i] = null;
    }
    touched = sum + shelf.prefetch(items, count);
  }

  /** Asks what every write will ask of its shard. Each answer lies in an object of its own. */
  private static int prefetchForWrite(Shard shard) {
    return (int) shard.meta().forgottenThroughMs() + shard.prefetchBatch();
  }
}
