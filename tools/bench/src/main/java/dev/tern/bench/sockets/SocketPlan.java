package dev.tern.bench.sockets;

import java.net.InetAddress;
import java.util.List;

/**
 * What a load over WebSocket does.
 *
 * @param gateways how many of the nodes take players, who are dealt to them in turn
 * @param sources local addresses to connect from, or none for the system's choice
 * @param callsPerSecond of all players together
 * @param stormAtS when half of the players drop their sockets and connect again; negative for never
 * @param threads for each half of the players
 */
public record SocketPlan(
    int gateways,
    List<InetAddress> sources,
    int players,
    int callsPerSecond,
    int warmUpS,
    int seconds,
    int stormAtS,
    int threads) {}
