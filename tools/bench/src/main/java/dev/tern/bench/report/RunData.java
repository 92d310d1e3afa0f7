package dev.tern.bench.report;

import dev.tern.bench.check.Findings;
import dev.tern.bench.explain.StallEvidence;
import dev.tern.bench.score.Incidents;
import dev.tern.bench.score.Totals;
import dev.tern.bench.workload.Scale;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * All that was gathered in a run, before it is judged.
 *
 * @param notReadBack why rule 5 could not be checked, if it could not
 * @param wanBytes by direction of each link
 * @param notes how the run was set up, and what it could only approximate or not see
 */
public record RunData(
    Scale scale,
    Totals totals,
    Findings findings,
    Optional<String> notReadBack,
    Incidents incidents,
    List<Usage> usages,
    Map<String, Long> wanBytes,
    List<String> notes,
    StallEvidence clues) {}
