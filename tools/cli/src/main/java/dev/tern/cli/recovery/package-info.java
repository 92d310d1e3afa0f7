/** The commands that back a cluster up, declare a region lost, and restore it. */
@NullMarked
package dev.tern.cli.recovery;

import org.jspecify.annotations.NullMarked;
