package dev.tern.transport;

import io.netty.channel.Channel;

/** A node that connected to this endpoint. It is gone for good when that connection closes. */
final class InboundPeer extends PackingPeer implements Connection.Owner {
  private final String name;
  private final Connection connection;

  InboundPeer(Endpoint endpoint, Channel channel, String region) {
    super(endpoint, endpoint.transport().settings().isFar(region));
    this.name = region + channel.remoteAddress();
    this.connection = Connection.open(endpoint, channel, this, region);
    endpoint.wakeFor(channel, region);
  }

  @Override
  public boolean disconnected() {
    return !connection.isOpen();
  }

  @Override
  long roomBytes() {
    return connection.roomBytes();
  }

  @Override
  void passOn() {
    connection.write(frames);
  }

  @Override
  public void swept(Connection swept) {
    if (swept.abandoned(endpoint.transport().settings())) {
      swept.close();
    } else {
      swept.acknowledge();
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
