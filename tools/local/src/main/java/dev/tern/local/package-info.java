/**
 * A whole cluster on one machine: a process for each node, one for the links between regions, and
 * the faults that can be done to them. All of its state is in one folder, so any process may pick
 * it up. It reaches nodes only as an operator would: by configuration file, signal and HTTP.
 */
@NullMarked
package dev.tern.local;

import org.jspecify.annotations.NullMarked;
