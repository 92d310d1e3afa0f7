package dev.tern.store.raft.group.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import dev.tern.api.spi.Malformed;
import dev.tern.core.port.Address;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.List;

/** Fits a whole {@link Address} into the place that JRaft keeps for an IP address. */
public final class PeerIds {
  private PeerIds() {}

  public static PeerId peer(Address address) {
    String region = URLEncoder.encode(address.region(), UTF_8);
    String host = URLEncoder.encode(address.host(), UTF_8);
    return new PeerId(region + "@" + host + "@" + address.endpoint(), address.port());
  }

  public static Address address(Endpoint endpoint) {
    String[] parts = endpoint.getIp().split("@", -1);
    if (parts.length != 3) {
      throw new Malformed(endpoint + " does not name a replica");
    }
    String region = URLDecoder.decode(parts[0], UTF_8);
    String host = URLDecoder.decode(parts[1], UTF_8);
    return new Address(region, host, endpoint.getPort(), Integer.parseInt(parts[2]));
  }

  public static List<Address> addresses(Collection<PeerId> peers) {
    return peers.stream().map(peer -> address(peer.getEndpoint())).toList();
  }

  public static List<PeerId> peers(Collection<Address> addresses) {
    return addresses.stream().map(PeerIds::peer).toList();
  }

  public static Configuration configuration(Collection<Address> members) {
    return new Configuration(peers(members));
  }
}
