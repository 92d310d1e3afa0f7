/**
 * Regions of simulated nodes and clients. Each node runs the hosts and the membership that ship,
 * over the simulated ports.
 */
@NullMarked
package dev.tern.testkit.cluster;

import org.jspecify.annotations.NullMarked;
