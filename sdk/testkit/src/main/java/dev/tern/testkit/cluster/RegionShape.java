package dev.tern.testkit.cluster;

/**
 * How a simulated region is built.
 *
 * @param loops hosts in each node
 * @param groups of its store
 * @param memoryBytes for each host; a few kilobytes make it evict and spill all the time
 */
public record RegionShape(String name, int nodes, int loops, int groups, long memoryBytes) {}
