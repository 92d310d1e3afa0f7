#!/usr/bin/env node
// S9. Virginia loses two disks. The third holds an update that no backup has, so there must be a way to take it from there.
import path from 'node:path';
import { sleep, withCluster } from './store/cluster.mjs';

await withCluster(2, async (cluster) => {
  await cluster.mustAppend('virginia-3', 'purse', 'on-all-three-disks');
  await sleep(1500);
  cluster.must('fault', 'wipe', 'virginia-1');
  cluster.must('fault', 'wipe', 'virginia-2');
  cluster.must('fault', 'start', 'virginia-1', 'virginia-2');
  await sleep(10_000);

  console.log(`accept-loss says: ${cluster.tern('accept-loss', 'virginia-3').text}`);
  const backup = cluster.tern('backup', '--region', 'virginia', '--to', path.join(cluster.scratch, 'backup'));
  console.log(`backup says: ${backup.text}`);
  return backup.code !== 0 && 'nothing reads what the sound disk holds';
});
