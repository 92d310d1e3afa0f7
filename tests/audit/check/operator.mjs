// What an operator was shown, against what the documents say they will be. Each kind of observation is a rule.
const RULES = {
  /** A node with a wrong disk or setting exits with code 2, says why, and has deleted nothing. */
  'node-stops': ({ exited, exitCode = 2, output, mustSay, deleted = [] }) =>
    exited && exitCode === 2 && new RegExp(mustSay, 'i').test(output) && !deleted.length,
  /** `tern status` exits with 3, and names the trouble. */
  'status-tells': ({ exitCode, output, mustSay }) => exitCode === 3 && new RegExp(mustSay, 'i').test(output),
  /** No node is ready, and none confirms an update of an actor that lives in its region. */
  'region-waits': ({ ready, region, sinceMs, atMs }, calls) => !ready.length && !calls.some((call) =>
    call.region === region && call.op === 'write' && call.key[0] === '~' && !call.retry && call.status === 'confirmed'
      && call.startMs > sinceMs && call.endMs < atMs),
  /** Damage that nothing reads is found and mended, while the node runs. */
  'scrub-mends': ({ repairs, rebuilds }) => repairs + rebuilds > 0,
  /** An upgrade that would lose data fails, names the field, and stops no node. */
  'upgrade-refused': ({ exitCode, output, mustSay, restarted }) => exitCode !== 0 && output.includes(mustSay) && !restarted.length,
};

export function checkOperator(observations, calls, report) {
  observations.filter((seen) => !RULES[seen.kind](seen, calls)).forEach((seen) => report(seen.kind, seen));
}
