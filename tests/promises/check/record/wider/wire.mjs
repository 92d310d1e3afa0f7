// Just enough of the Java client's protocol to send what that client never would. Answers are only counted.

import tls from "node:tls";

const TERNS_PORT_ABOVE_HTTP = 50;
/** The newest and the oldest that this speaks. */
export const VERSIONS = [9, 9];

const CRC_TABLE = Int32Array.from({ length: 256 }, (_, n) => {
  for (let bit = 0; bit < 8; bit++) n = n & 1 ? 0x82f63b78 ^ (n >>> 1) : n >>> 1;
  return n;
});

function crc32c(buffer) {
  let crc = -1;
  for (const byte of buffer) crc = CRC_TABLE[(crc ^ byte) & 255] ^ (crc >>> 8);
  return ~crc;
}

const join = (...parts) => Buffer.concat(parts.map((it) => Buffer.from(it)));
const int = (n) => [n >> 24, n >> 16, n >> 8, n];
const long = (n) => [0, 0, 0, 0, ...int(n)];
const varying = (n) => (n < 128 ? [Number(n)] : [Number(BigInt(n) & 127n) | 128, ...varying(BigInt(n) >> 7n)]);
const sized = (it) => join(varying(Buffer.from(it).length), it);
const nameHash = (name) => int([...name].reduce((hash, it) => Math.imul(hash ^ it.charCodeAt(0), 0x01000193), 0x811c9dc5) & 0x7fffffff);
const board = (key) => sized(join(nameHash("Board"), key));

function frame(message) {
  const body = join(int(message.length), message);
  return join(int(body.length), int(crc32c(body)), body);
}

/** Asks for the verdicts of a client's updates 0 to `last`, but for some. */
export const track = (key, client, last, except = []) =>
  frame(join([3, 0], board(key), long(client), [0], varying(last), varying(except.length), except.flatMap(varying), [0], varying(2n ** 63n - 1n)));

export const watch = (key, args) => frame(join([20], long(1), board(key), nameHash("mark"), [0], sized(args), [0, 0, 0, 0, 0], long(0), int(0)));

/** Connects to the node's first loop. With `recordBytes`, no TLS record holds more than that. */
export function openWire(node, token, recordBytes) {
  return new Promise((resolve, reject) => {
    const greeting = join(VERSIONS, sized("tern"), sized(node.region), [0, 0], sized(token), long(0), long(0));
    const socket = tls.connect({ host: "127.0.0.1", port: node.port + TERNS_PORT_ABOVE_HTTP, ca: node.ca }, () =>
      socket.write(join("TERN", int(greeting.length).slice(2), greeting)));
    const fail = (why) => reject(new Error(`${node.name} does not welcome a player: ${why}`));
    socket.on("error", fail).on("close", () => fail("closed")).once("data", (welcome) => {
      if (welcome[6] !== 0) return fail(welcome.subarray(7));
      if (recordBytes) socket.setMaxSendFragment(recordBytes);
      const wire = { heard: 0, close: () => socket.destroy(), send: (bytes) => socket.writable && !socket.writableNeedDrain && socket.write(bytes) };
      socket.on("data", (more) => (wire.heard += more.length));
      resolve(wire);
    });
  });
}
