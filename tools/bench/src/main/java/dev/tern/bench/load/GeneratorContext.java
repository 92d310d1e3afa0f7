package dev.tern.bench.load;

import dev.tern.api.Tern;
import dev.tern.bench.check.HighestSeenVersions;
import dev.tern.bench.score.RuleSchedule;
import dev.tern.bench.world.WorkloadModel;
import java.util.Map;

/**
 * What a generator's lanes share.
 *
 * @param gates a client in each region that has been reached, for probes and inquiries
 */
record GeneratorContext(
    WorkloadModel world,
    RuleSchedule rulebook,
    ActorKeys roll,
    HighestSeenVersions floors,
    ActorLocations whereabouts,
    Map<Integer, Tern> gates,
    GeneratorShare part) {}
