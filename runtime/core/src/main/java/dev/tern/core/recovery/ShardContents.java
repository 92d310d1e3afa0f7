package dev.tern.core.recovery;

import dev.tern.core.activation.Activations;
import dev.tern.core.copy.Copy;
import dev.tern.core.ownership.Ownership;
import dev.tern.core.shard.Shard;

/** An open shard, and what lives in it. */
public record ShardContents(Shard shard, Ownership ownership, Activations<Copy> copies) {}
