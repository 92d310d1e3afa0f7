/**
 * Runs a workload from start to verdict, on a local cluster or as one part of a run across
 * machines. The only package that touches processes and files.
 */
@NullMarked
package dev.tern.bench.run;

import org.jspecify.annotations.NullMarked;
