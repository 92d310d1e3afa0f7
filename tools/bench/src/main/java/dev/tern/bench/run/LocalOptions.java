package dev.tern.bench.run;

import dev.tern.server.config.AotCache;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The runner's choices for a run on one machine. A number that is 0 is worked out from the
 * workload.
 *
 * @param nodes in a region with an even share of the servers
 * @param settings more keys for each node's configuration
 * @param parent the folder in which the cluster's own is made, and deleted afterwards
 * @param lanes generator threads for each region
 * @param logs where to keep the nodes' logs
 * @param measureHeap whether to measure the heap that the stored actors take, before the run
 * @param force whether to run what does not seem to fit the machine
 * @param defaults whether to leave every setting as a user gets it, and tune none to the workload
 * @param secured whether nodes and clients use TLS and tokens
 * @param cache what nodes start with, which is made first if need be
 */
public record LocalOptions(
    int nodes,
    int loops,
    int heapMib,
    List<String> jvmOptions,
    Map<String, Object> settings,
    int basePort,
    Path parent,
    int lanes,
    Duration linger,
    Optional<Path> logs,
    boolean measureHeap,
    boolean force,
    boolean defaults,
    boolean secured,
    Optional<AotCache> cache) {}
