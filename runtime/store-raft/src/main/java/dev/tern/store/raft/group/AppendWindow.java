package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import java.util.concurrent.atomic.AtomicLong;

/**
 * JRaft's options, with a window that is bounded by bytes too. JRaft counts only messages, holds
 * each until it is answered, and puts an entry of any size in one. It asks for the window before
 * each message, on any thread.
 */
final class AppendWindow extends RaftOptions {
  /** JRaft ends a message with the entry that takes it to this size. */
  static final int BODY_BYTES = 256 << 10;

  private static final long MOST_LARGE_BYTES = 12 << 20;

  /** It lets two messages out. With 0, JRaft would take every answer for one too many. */
  private static final int NARROW = 1;

  /** Of the unanswered messages that the count alone does not bound, to all followers. */
  private final AtomicLong largeBytes = new AtomicLong();

  /** Counts a request until the callback that is returned has run. */
  InvokeCallback enter(Message request, InvokeCallback callback) {
    int bytes = request instanceof AppendEntriesRequest append ? append.getData().size() : 0;
    if (bytes <= 2 * BODY_BYTES) {
      return callback;
    }
    largeBytes.addAndGet(bytes);
    return (result, failure) -> {
      largeBytes.addAndGet(-bytes);
      callback.complete(result, failure);
    };
  }

  @Override
  public int getMaxReplicatorInflightMsgs() {
    return largeBytes.get() > MOST_LARGE_BYTES ? NARROW : super.getMaxReplicatorInflightMsgs();
  }
}
