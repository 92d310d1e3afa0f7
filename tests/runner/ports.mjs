// Ports for a cluster, by the rule of FreePorts.java: whoever holds the first UDP port of a block of 100 owns the block.
import { createSocket } from 'node:dgram';
import { createServer } from 'node:net';

const HOST = '127.0.0.1';
const BLOCK = 100;
const FIRST_PORT = 10_000;
/** While a node is down, any outgoing connection could be given a port above this. */
const END_PORT = 32_700;

/** @returns {Promise<boolean>} */
const reserve = (/** @type {number} */ port) => new Promise((resolve) => {
  const socket = createSocket('udp4').unref().once('error', () => socket.close(() => resolve(false)));
  socket.bind(port, HOST, () => resolve(true));
});

/** @returns {Promise<boolean>} */
const isFree = (/** @type {number} */ port) => new Promise((resolve) => {
  const server = createServer().once('error', () => resolve(false));
  server.listen(port, HOST, () => server.close(() => resolve(true)));
});

/** The first of so many blocks of free ports in a row, which are reserved until this process ends. */
export async function freeBasePort(blocks = 1) {
  for (let attempt = 0; attempt < 100; attempt++) {
    const base = FIRST_PORT + BLOCK * Math.floor(Math.random() * ((END_PORT - FIRST_PORT) / BLOCK - blocks + 1));
    const all = async (/** @type {number} */ length, /** @type {(i: number) => Promise<boolean>} */ holds) =>
      (await Promise.all(Array.from({ length }, (_, i) => holds(i)))).every(Boolean);
    if ((await all(blocks, (i) => reserve(base + i * BLOCK))) && (await all(blocks * BLOCK, (i) => isFree(base + i)))) return base;
  }
  throw new Error(`found no ${blocks * BLOCK} free ports in a row`);
}
