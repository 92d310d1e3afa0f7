package dev.tern.bench.sockets;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * What a load over WebSocket does.
 *
 * @param nodes their HTTP ports; players are dealt to them in turn
 * @param sources local addresses to connect from, or none for the system's choice
 * @param callsPerSecond of all players together
 * @param stormAtS when half of the players drop their sockets and connect again; negative for never
 * @param threads for each half of the players
 */
public record SocketPlan(
    List<InetSocketAddress> nodes,
    List<InetAddress> sources,
    int players,
    int callsPerSecond,
    int warmUpS,
    int seconds,
    int stormAtS,
    int threads) {}
