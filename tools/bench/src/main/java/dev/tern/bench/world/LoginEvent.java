package dev.tern.bench.world;

/**
 * A login or a logout.
 *
 * @param doubleLogin one of a pair of logins by one player from two regions
 */
public record LoginEvent(
    int atMs, int session, int player, int region, boolean login, boolean doubleLogin) {}
