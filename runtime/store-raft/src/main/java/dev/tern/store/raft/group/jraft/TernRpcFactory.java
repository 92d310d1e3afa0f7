package dev.tern.store.raft.group.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import dev.tern.store.raft.group.jraft.TernNodeOptions.Courier;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes the place of Bolt. It opens no port: requests arrive through the node's own network. */
@SPI(priority = 100)
public final class TernRpcFactory implements RaftRpcFactory {
  @Override
  public void registerProtobufSerializer(String className, Object... args) {
    // A message's parser follows from its kind, a number; the wire never names a class.
  }

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("open groups through Replicas, which needs no server");
  }

  /** The network connects by itself, so to JRaft every peer is always connected. */
  private static final class Client implements RpcClient {
    private @Nullable Courier courier;

    @Override
    public boolean init(RpcOptions options) {
      courier = ((TernNodeOptions) options).courier();
      return true;
    }

    @Override
    public void invokeAsync(
        Endpoint to, Object request, InvokeContext context, InvokeCallback callback, long ms) {
      Objects.requireNonNull(courier).call(to, (Message) request, callback);
    }

    @Override
    public Object invokeSync(Endpoint to, Object request, InvokeContext context, long ms) {
      throw new UnsupportedOperationException("JRaft blocks only to ping an unconnected peer");
    }

    @Override
    public boolean checkConnection(Endpoint endpoint) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup group) {}

    @Override
    public void shutdown() {}
  }
}
