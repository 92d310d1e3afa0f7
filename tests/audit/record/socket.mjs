// Just enough of a WebSocket client (RFC 6455) to exchange JSON, as the audit installs no packages.
import { randomBytes } from 'node:crypto';
import { openRequest } from './client.mjs';

const TEXT = 1;
const CLOSE = 8;
const FINAL = 0x80;
const MASKED = 0x80;

/** The mask is all zeros, which leaves the payload as it is. */
function frame(message) {
  const payload = Buffer.from(JSON.stringify(message));
  const length = payload.length < 126 ? [MASKED | payload.length] : [MASKED | 126, payload.length >> 8, payload.length & 0xff];
  return Buffer.concat([Buffer.from([FINAL | TEXT, ...length, 0, 0, 0, 0]), payload]);
}

/** The first frame in `bytes`, once all of it has come. */
function firstFrame(bytes) {
  const short = bytes[1] & 0x7f;
  const start = short < 126 ? 2 : short === 126 ? 4 : 10;
  if (bytes.length < start) return null;
  const end = start + (short < 126 ? short : short === 126 ? bytes.readUInt16BE(2) : bytes.readUInt32BE(6));
  if (bytes.length < end) return null;
  return { final: bytes[0] & FINAL, opcode: bytes[0] & 0x0f, payload: bytes.subarray(start, end), end };
}

/** Sends `greeting` once connected, and passes on each message. `closed` turns true for any failure. */
export function openSocket(base, greeting, onMessage) {
  const request = openRequest(`${base}/v1/socket`, {
    agent: false,
    headers: {
      Connection: 'Upgrade', Upgrade: 'websocket',
      'Sec-WebSocket-Version': 13, 'Sec-WebSocket-Key': randomBytes(16).toString('base64'),
    },
  });
  let wire;
  let unread = Buffer.alloc(0);
  const fragments = [];
  const socket = {
    closed: false,
    send: (message) => wire?.write(frame(message)),
    close() {
      socket.closed = true;
      (wire ?? request).destroy();
    },
  };
  function receive(chunk) {
    unread = Buffer.concat([unread, chunk]);
    for (let next; !socket.closed && (next = firstFrame(unread)); unread = unread.subarray(next.end)) {
      if (next.opcode === CLOSE) socket.close();
      if (next.opcode > TEXT) continue;
      fragments.push(next.payload);
      if (next.final) onMessage(JSON.parse(Buffer.concat(fragments.splice(0))));
    }
  }
  request.on('error', socket.close).on('response', socket.close).on('upgrade', (_, upgraded, head) => {
    wire = upgraded.on('error', socket.close).on('close', socket.close).on('data', receive);
    socket.send(greeting);
    receive(head);
  });
  request.end();
  return socket;
}
