package dev.tern.store.raft.group.jraft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;

/** A node's options, which are also the only way to tell JRaft's RPC client whose it is. */
public final class CourierOptions extends NodeOptions {
  /** Carries one node's requests. Any thread may call it, and it never calls back at once. */
  public interface Courier {
    void call(Endpoint to, Message request, InvokeCallback callback);
  }

  private final Courier courier;

  public CourierOptions(Courier courier) {
    this.courier = courier;
  }

  Courier courier() {
    return courier;
  }

  /**
   * How long a leader carries on without hearing a majority. No read relies on a lease, so this can
   * be generous, and a leader does not resign over a hiccup that its followers sat out.
   */
  @Override
  public int getLeaderLeaseTimeoutMs() {
    return getElectionTimeoutMs() * 5 / 2;
  }
}
