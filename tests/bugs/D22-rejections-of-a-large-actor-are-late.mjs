#!/usr/bin/env node
// No fault. A shared actor of about a megabyte has 256 calls open, of which every second one is rejected.
// Expected: the host refuses what it has no time for, and every answer comes within 2 s.
import { Tally, flood, insist, run, say } from './load/lib.mjs';

await run({ options: ['--regions', 1, '--nodes', 1, '--loops', 1] }, async (cluster) => {
  const nodes = cluster.nodes();
  await insist(nodes[0], 'Market/m/fill', [40_000]);
  const buys = new Tally();
  const endAt = Date.now() + 10_000;
  let made = 0;
  await flood(nodes, { lines: 2, width: 128 }, () => Date.now() < endAt,
    async (line) => buys.add(await line.call('Market/m/buy', [made++ % 2 === 0])));
  say(`purchases: ${buys}`);
  return [buys.late > 0 && `${buys.late} answers took over 2 s`];
});
