// A TLS handshake costs the caller 3 or 4 ms. If each call that finds no idle connection made one, a
// stall would bring a burst of them and so a longer stall, and the audit would time nothing but itself.
import https from 'node:https';

const HANDSHAKES_PER_NODE = 3;

export class PacedAgent extends https.Agent {
  #pools = new Map();

  createConnection(options) {
    const address = `https://${options.host}:${options.port}`;
    if (!this.#pools.has(address)) this.#pools.set(address, { name: this.getName(options), opening: new Set() });
    const { opening } = this.#pools.get(address);
    const socket = super.createConnection(options);
    opening.add(socket);
    return socket.once('secureConnect', () => opening.delete(socket)).once('close', () => opening.delete(socket));
  }

  /** Whether one more call to a node would find an idle connection, or may make one. */
  hasRoom(address) {
    const pool = this.#pools.get(address);
    return !pool || pool.name in this.freeSockets || pool.opening.size < HANDSHAKES_PER_NODE;
  }
}
