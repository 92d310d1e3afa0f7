#!/usr/bin/env node
// K49. Every disk of an idle region hangs. A balancer must not be told that its nodes can serve.
import { sleep, withCluster } from './store/cluster.mjs';

const VIRGINIA = ['virginia-1', 'virginia-2', 'virginia-3'];

await withCluster(1, async (cluster) => {
  await cluster.mustAppend('virginia-1', 'purse', 'before');
  await sleep(3000);
  VIRGINIA.forEach((name) => cluster.must('fault', 'slow-disk', name, '60000'));
  await sleep(10_000);

  const { status } = await fetch(`${cluster.node('virginia-1').http}/readyz`);
  const update = await cluster.append('virginia-1', 'purse', 'after', { limitMs: 0 });
  console.log(`/readyz answers ${status}, and an update is then ${update.status}`);
  cluster.must('fault', 'kill', ...VIRGINIA);
  return status === 200 && update.status !== 'confirmed' && 'a node that can save nothing is ready';
}, '--fault-shim');
