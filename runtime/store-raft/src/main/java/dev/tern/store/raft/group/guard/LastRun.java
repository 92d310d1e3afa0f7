package dev.tern.store.raft.group.guard;

import dev.tern.core.port.Address;
import java.util.Set;

/**
 * What a restarted replica knows of its past from somewhere other than its disk.
 *
 * @param term no lower than any in which it has voted
 * @param log a log that reaches this holds every committed entry that it has acknowledged
 * @param witnesses the members who confirm that no other run has come since
 */
public record LastRun(long term, LogPosition log, Set<Address> witnesses) {}
