package dev.tern.core.cluster;

import dev.tern.core.port.Address;
import java.util.List;
import java.util.stream.IntStream;

/** A fake process: host loops that start, pause and die together. */
final class Node {
  final Address address;
  final String zone;
  List<FakeHost> hosts = List.of();

  private final World world;
  private final List<Address> seeds;
  private final int loops;

  Node(World world, Address address, String zone, List<Address> seeds, int loops) {
    this.world = world;
    this.address = address;
    this.zone = zone;
    this.seeds = seeds;
    this.loops = loops;
  }

  void start() {
    hosts =
        IntStream.range(0, loops)
            .mapToObj(
                i ->
                    new FakeHost(
                        world,
                        new MembershipSettings(
                            address.withEndpoint(i),
                            "node" + address.port(),
                            zone,
                            seeds,
                            0,
                            false,
                            world.silenceMs)))
            .toList();
  }

  void kill() {
    hosts.forEach(host -> host.loop.kill());
  }

  void pause(long ms) {
    hosts.forEach(host -> host.loop.pause(ms));
  }

  void lag(int micros) {
    hosts.forEach(host -> host.loop.lagMicros = micros);
  }

  /** Drains every loop and then exits, as on SIGTERM. */
  void terminate() {
    List<FakeHost> run = hosts;
    int[] left = {loops};
    hosts.forEach(
        host ->
            host.membership.drain(
                () -> {
                  if (--left[0] == 0) {
                    run.forEach(it -> it.loop.kill());
                  }
                }));
  }

  boolean dead() {
    return first().loop.dead;
  }

  boolean has(Address other) {
    return Member.sameProcess(address, other);
  }

  FakeHost first() {
    return hosts.getFirst();
  }

  List<Integer> shards() {
    return hosts.stream().flatMap(host -> host.shards().stream()).toList();
  }

  @Override
  public String toString() {
    return address
        + hosts.stream()
            .map(host -> host.shards().size() + " under " + host.membership.status().coordinator())
            .toList()
            .toString();
  }
}
