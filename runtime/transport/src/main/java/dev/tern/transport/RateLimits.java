package dev.tern.transport;

import io.netty.handler.ipfilter.IpFilterRule;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * What one client may ask of one node in a second, where tokens are asked for.
 *
 * @param subjectCalls for each subject that is not a service
 * @param strangerRequests for each address: requests with no token that is known to be good
 * @param strangerConnections for each address and port: connections that show no good token
 * @param proxies addresses that speak for many, and so are limited by connection instead
 */
public record RateLimits(
    int subjectCalls, int strangerRequests, int strangerConnections, List<IpFilterRule> proxies) {

  /** Reads an IP address, or a range such as {@code 10.0.0.0/8}. */
  public static IpFilterRule range(String text) {
    String[] parts = text.split("/", 2);
    byte[] address = NetUtil.createByteArrayFromIpAddressString(parts[0]);
    if (address == null || (parts.length == 2 && !parts[1].matches("[0-9]{1,3}"))) {
      throw new IllegalArgumentException(
          "expected IP addresses or ranges, such as \"10.0.0.7\" or \"10.0.0.0/8\"");
    }
    int bits = parts.length == 2 ? Integer.parseInt(parts[1]) : Byte.SIZE * address.length;
    return new IpSubnetFilterRule(parts[0], bits, IpFilterRuleType.ACCEPT);
  }

  boolean isProxy(InetSocketAddress address) {
    return proxies.stream().anyMatch(it -> it.matches(address));
  }
}
