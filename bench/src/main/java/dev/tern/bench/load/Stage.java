package dev.tern.bench.load;

import dev.tern.api.Tern;
import dev.tern.bench.check.Floors;
import dev.tern.bench.score.Rulebook;
import dev.tern.bench.world.World;
import java.util.Map;

/**
 * What a generator's lanes share.
 *
 * @param gates a client in each region that has been reached, for probes and inquiries
 */
record Stage(
    World world,
    Rulebook rulebook,
    Roll roll,
    Floors floors,
    Whereabouts whereabouts,
    Map<Integer, Tern> gates,
    Part part) {}
