#!/usr/bin/env node
// K7. All of a region's disks are put back to one earlier moment, as after a snapshot of its machines.
import { withCluster } from './store/cluster.mjs';

const VIRGINIA = ['virginia-1', 'virginia-2', 'virginia-3'];

await withCluster(2, async (cluster) => {
  await cluster.mustAppend('virginia-1', 'purse', 'before-the-copy');
  const copies = [];
  for (const name of VIRGINIA) copies.push(await cluster.copyDisk(name));
  await cluster.mustAppend('virginia-1', 'purse', 'after-the-copy');
  await cluster.mustAppend('oregon-1', 'purse', 'moved-to-oregon', { query: '?move=here' });

  cluster.must('fault', 'kill', ...VIRGINIA);
  VIRGINIA.forEach((name, i) => cluster.putDisk(name, copies[i]));
  cluster.must('fault', 'start', ...VIRGINIA);

  const read = await cluster.entries('virginia-1', 'purse', 40_000);
  console.log(`virginia reads ${JSON.stringify(read)}`);
  return read.status === 'confirmed' && !read.result.includes('moved-to-oregon') && 'an old state is served as confirmed';
});
