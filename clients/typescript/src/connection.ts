import { Invalid } from "./errors.js";
import { decode, encode, type Reply } from "./wire.js";

/** The part of a WebSocket that the client uses. The browser's and the `ws` package's both fit. */
export interface Socket {
  send(text: string): void;
  close(): void;
  addEventListener(type: "open" | "close" | "error", listener: () => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
}

export interface ConnectionOptions {
  /** The nodes' HTTP addresses, tried in this order. Put those of the nearest region first. */
  nodes: string[];
  /** A function is asked at each connection, and so again once its last token has expired. */
  token?: string | (() => string | Promise<string>);
  /** For Node before 22, which has none built in: pass the one from the `ws` package. */
  WebSocket?: new (url: string) => Socket;
  /** A silent node is pinged after this long, and given up after as long again. Default 2500. */
  silenceMs?: number;
}

/** Where a connection leads. */
export interface Endpoint {
  node: string;
  region: string;
  /** Differs each time that a region of this name joins the cluster. */
  regionId: number;
}

/** What a connection tells its client. */
export interface Events {
  opened(endpoint: Endpoint): void;
  received(reply: Reply): void;
  dropped(): void;
  /** A node would not take the token. The connection goes on trying. */
  denied(failure: Invalid): void;
}

/** The id of greetings and pings. Requests are numbered from 1. */
const OWN_ID = 0;
const LONGEST_PAUSE_MS = 5000;

/** A random pause that doubles with each failure, so that a crowd does not come back at once. */
export function backoffMs(failures: number): number {
  return Math.random() * Math.min(LONGEST_PAUSE_MS, 50 * 2 ** failures);
}

/** One socket at a time, to whichever node answers. */
export class Connection {
  /** Where the socket leads, once the node has taken the token. */
  current?: Endpoint;

  private readonly Socket: new (url: string) => Socket;
  private socket?: Socket;
  private timer?: ReturnType<typeof setTimeout>;
  private turn = 0;
  private failures = 0;

  constructor(
    private readonly options: ConnectionOptions,
    private readonly events: Events,
  ) {
    this.Socket = options.WebSocket ?? globalThis.WebSocket;
    if (!this.Socket) throw new Invalid("there is no WebSocket here; pass the one from `ws`");
    if (options.nodes.length === 0) throw new Invalid("give the address of at least one node");
    this.dial();
  }

  send(text: string): void {
    if (this.current) this.socket?.send(text);
  }

  close(): void {
    clearTimeout(this.timer);
    const socket = this.socket;
    this.socket = this.current = undefined;
    socket?.close();
  }

  private dial(): void {
    const node = this.options.nodes[this.turn++ % this.options.nodes.length]!;
    const socket = new this.Socket(node.replace(/^http/, "ws").replace(/\/?$/, "/v1/socket"));
    const ifCurrent = (action: () => void) => void (this.socket === socket && action());
    this.socket = socket;
    socket.addEventListener("open", () =>
      this.token().then(
        (token) => ifCurrent(() => socket.send(encode(OWN_ID, { op: "hello", token }))),
        (failure) => ifCurrent(() => this.deny(`getting a token failed: ${failure}`)),
      ),
    );
    socket.addEventListener("message", ({ data }) =>
      ifCurrent(() => this.receive(node, decode(String(data)))),
    );
    socket.addEventListener("close", () => ifCurrent(() => this.drop()));
    socket.addEventListener("error", () => ifCurrent(() => this.drop()));
    this.expectLife();
  }

  private async token(): Promise<string | undefined> {
    const { token } = this.options;
    return typeof token === "function" ? token() : token;
  }

  private receive(node: string, reply: Reply): void {
    this.expectLife();
    if (this.current) {
      this.failures = 0;
      if (reply.id !== OWN_ID) this.events.received(reply);
    } else if (reply.region && reply.regionId) {
      this.current = { node, region: reply.region, regionId: reply.regionId };
      this.events.opened(this.current);
    } else if (reply.status === "invalid") {
      this.deny(reply.reason ?? "the node would not take the token");
    } else {
      this.drop();
    }
  }

  /** A frozen node or a dead route closes nothing, so only silence shows it. */
  private expectLife(): void {
    const { silenceMs = 2500 } = this.options;
    this.after(silenceMs, () => {
      this.send(encode(OWN_ID, { op: "ping" }));
      this.after(silenceMs, () => this.drop());
    });
  }

  private deny(reason: string): void {
    this.drop();
    this.events.denied(new Invalid(reason));
  }

  /** Gives this node up, and goes on to the next. */
  private drop(): void {
    this.close();
    this.after(backoffMs(this.failures++), () => this.dial());
    this.events.dropped();
  }

  private after(delayMs: number, action: () => void): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(action, delayMs);
  }
}
