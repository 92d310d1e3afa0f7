package dev.tern.server.sight;

import dev.tern.core.port.Address;

/**
 * An operator's word that a store node is dead.
 *
 * @param fenced whether its power has been cut. Until then the word only finds out who waits.
 */
public record GoneWord(Address node, boolean fenced) {}
