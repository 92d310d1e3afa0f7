// Notes when the cores that the audit shares with its nodes had no time to spare.
import { idleMs, thisMachine } from '../../runner/machine.mjs';

const SAMPLE_MS = 250;
/** With less idle than this, in cores and as a share of all, a thread may have waited for a core. */
const SPARE = { cores: 1, share: 0.25 };

/**
 * Where the cores cannot be told, as under a container's quota, they count as busy throughout.
 * @param {() => number} nowMs
 * @returns {() => { startMs: number, endMs: number }[]} stops, and gives the busy spans
 */
export function watchCores(nowMs) {
  const { cores, cpus } = thisMachine();
  /** @type {{ startMs: number, endMs: number }[]} */
  const busy = [];
  let last = { atMs: nowMs(), idleMs: idleMs(cpus) };
  const sample = () => {
    const next = { atMs: nowMs(), idleMs: idleMs(cpus) };
    const tookMs = next.atMs - last.atMs;
    const spare = (next.idleMs - last.idleMs) / tookMs >= Math.max(SPARE.cores, SPARE.share * cores);
    if (!spare || tookMs > 2 * SAMPLE_MS) busy.push({ startMs: last.atMs, endMs: next.atMs });
    last = next;
  };
  const timer = setInterval(sample, SAMPLE_MS).unref();
  return () => {
    clearInterval(timer);
    sample();
    return busy;
  };
}
