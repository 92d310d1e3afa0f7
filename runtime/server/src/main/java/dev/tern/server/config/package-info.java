/**
 * A node's configuration: its TOML file, its checks, and the JVM options that suit it. Nothing here
 * starts anything, so tools that only write a node's file may use it.
 */
@NullMarked
package dev.tern.server.config;

import org.jspecify.annotations.NullMarked;
