package dev.tern.store.raft.group.jraft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import java.util.function.IntSupplier;

/** A node's options, which are also the only way to tell JRaft's RPC client whose it is. */
public final class TernNodeOptions extends NodeOptions {
  /** Carries one node's requests. Any thread may call it, and it never calls back at once. */
  public interface Courier {
    void call(Endpoint to, Message request, InvokeCallback callback);
  }

  private final Courier courier;
  private final IntSupplier leaseMs;

  /**
   * @param leaseMs how long a leader carries on without hearing a majority
   */
  public TernNodeOptions(Courier courier, IntSupplier leaseMs) {
    this.leaseMs = leaseMs;
    this.courier = courier;
  }

  public Courier courier() {
    return courier;
  }

  @Override
  public int getLeaderLeaseTimeoutMs() {
    return leaseMs.getAsInt();
  }
}
