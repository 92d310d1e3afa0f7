package dev.tern.bench.run;

import dev.tern.bench.check.Digest;
import dev.tern.bench.check.Findings;
import dev.tern.bench.explain.StallEvidence;
import dev.tern.bench.load.GeneratorShare;
import dev.tern.bench.load.PlayerCounts;
import dev.tern.bench.score.Tally;
import java.util.List;
import java.util.Map;

/**
 * What one of several generators saw. Its size grows with the actors, and not with the calls.
 *
 * @param run tells apart workloads, scales and seeds
 * @param lanes how many threads made each region's calls, or 0 for as many as needed
 * @param stems how each region begins the keys that it mints
 * @param readBack whether the findings and the digest take in this part's read-back yet
 */
public record PartResult(
    String run,
    long startEpochMs,
    GeneratorShare part,
    int lanes,
    List<Tally> tallies,
    Findings findings,
    Digest digest,
    Map<Integer, String> stems,
    StallEvidence clues,
    PlayerCounts players,
    boolean readBack) {}
