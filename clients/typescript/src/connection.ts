import { Invalid } from "./errors.js";
import { decode, encode, type Frame, type Reply, withFields } from "./wire.js";

/** The part of a WebSocket that the client uses. The browser's and the `ws` package's both fit. */
export interface Socket {
  send(text: string): void;
  close(): void;
  addEventListener(type: "open" | "close" | "error", listener: () => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
}

export interface ConnectionOptions {
  /** The nodes' HTTP addresses, tried in this order. The client keeps to the first region reached. */
  nodes: string[];
  /** A function is asked at each connection, and again before its last token expires. */
  token?: string | (() => string | Promise<string>);
  /** For Node before 22, which has none built in: pass the one from the `ws` package. */
  WebSocket?: new (url: string) => Socket;
  /**
   * While a call or a watch is open, a node is given up after twice so much silence. It is asked to break that in time.
   * Default 2500. With none open, it is pinged after 18 times as much, up to 45 s.
   */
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
  /** Whether any call or watch is open. */
  busy(): boolean;
  /** The node has told the region's time. */
  timeTold(): void;
  /** A node would not take the token. The connection goes on trying. */
  denied(failure: Invalid): void;
}

/** The id of greetings and pings. Requests are numbered from 1. */
const OWN_ID = 0;
const RENEWAL_ID = -1;
/** It has room for more actors than a socket remembers. */
const MOST_SEEN_CHARS = 8192;
/** A node breaks its silence under this id before a ping is due, which costs it far less. */
const HEARTBEAT_ID = -2;
/** In `silenceMs`: how often it is asked to while anything is open, and when it is pinged all the same. */
const HEARTBEAT_SILENCES = 1.4;
const OVERDUE_SILENCES = 1.6;
/** An idle socket is pinged after so many `silenceMs`, and before a load balancer would close it. */
const IDLE_SILENCES = 18;
const LONGEST_IDLE_MS = 45_000;
/** A token with less to live is left to expire. Timers cannot wait for longer than the second. */
const LEAST_RENEWED_MS = 1000;
const LONGEST_TIMER_MS = 2 ** 31 - 1;
const LONGEST_PAUSE_MS = 5000;
/** The longest wait for the answer to a ping, in `silenceMs`, and for how long a longer one holds. */
const MOST_PATIENCE = 32;
const PATIENT_FOR_MS = 60_000;
/** A socket that is never silent is pinged this often, for the region's time. */
const TIME_EVERY_MS = 60_000;
/** If the device's two clocks have parted by more, it has slept, or the one has been set. */
const LEAP_MS = 30_000;

/** Measures by two clocks, since the one stands still while a device sleeps and the other is set. */
export function stopwatch(): () => number {
  const [wallMs, steadyMs] = [Date.now(), performance.now()];
  return () => Math.max(Date.now() - wallMs, performance.now() - steadyMs);
}

/** When a node was asked the time. Its answer may wait through a sleep, so it counts from then. */
class Asking {
  readonly agoMs = stopwatch();
  private readonly apartMs = Date.now() - performance.now();

  leaptSince(): boolean {
    return Math.abs(Date.now() - performance.now() - this.apartMs) > LEAP_MS;
  }
}

/** A random pause that doubles with each failure, so that a crowd does not come back at once. */
export function backoffMs(failures: number): number {
  return Math.random() * Math.min(LONGEST_PAUSE_MS, 50 * 2 ** failures);
}

function own(frame: Frame): string {
  return withFields(encode(frame), { id: OWN_ID });
}

const STRING_OR_NUMBER = /"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g;

/** Whom a token names. Whether it is genuine is for the nodes to say. */
function subjectOf(token: string | undefined): unknown {
  try {
    const claims = atob(token!.split(".")[1]!.replace(/-/g, "+").replace(/_/g, "/"));
    const text = new TextDecoder().decode(Uint8Array.from(claims, (it) => it.charCodeAt(0)));
    // Numbers are read as their text, as a node reads them.
    const { iss, sub } = JSON.parse(text.replace(STRING_OR_NUMBER, (it) => (it.startsWith('"') ? it : `"${it}"`)));
    return JSON.stringify([iss, sub]);
  } catch {
    return undefined;
  }
}

/** One socket at a time, to whichever node answers in the region that was reached first. */
export class Connection {
  /** Where the socket leads, once the node has taken the token. */
  current?: Endpoint;
  /** Whether that node knows numbered keys. */
  numbers = false;
  /** The name of the node's pool of updates, if it has one. */
  pool?: string;
  /** Whether that node is stopping, so that new calls should wait for the next. */
  stopping = false;

  private readonly Socket: new (url: string) => Socket;
  private socket?: Socket;
  private timer?: ReturnType<typeof setTimeout>;
  private renewal?: ReturnType<typeof setTimeout>;
  /** Whether the next ping is far off, because nothing was awaited. */
  private idle = false;
  /** Whether the node has promised heartbeats that come before a ping is due. */
  private beats = false;
  private region?: string;
  /** Of the last token that was presented. Once a region has taken one, it stays. */
  private subject?: unknown;
  private turn = 0;
  private failures = 0;
  private patience = 1;
  /** What a message has lately been seen to need. Any more is a guess, which a ping puts to the test. */
  private neededPatience = 1;
  private askedAtMs = 0;
  private patientUntilMs = 0;
  private heardAtMs = 0;
  /** The region's time as it was last told. The device's own may be anything. */
  private time?: { toldMs: number; asked: Asking };
  /** The greeting and the pings that have yet to be answered, oldest first. */
  private unanswered: Asking[] = [];

  /** The versions that the latest tasks have told, which a new socket lacks. */
  private readonly seen: string[] = [];

  constructor(
    private readonly options: ConnectionOptions,
    private readonly events: Events,
  ) {
    this.Socket = options.WebSocket ?? globalThis.WebSocket;
    if (!this.Socket) throw new Invalid("there is no WebSocket here; pass the one from `ws`");
    if (options.nodes.length === 0) throw new Invalid("give the address of at least one node");
    this.dial();
  }

  /** Why a call has had no answer, for one that gives up. */
  whyUnanswered(): string {
    if (this.current) return `${this.current.node} did not answer in time`;
    return this.region
      ? `no node of ${this.region} could be reached; to go to another region, make another client`
      : "no node could be reached";
  }

  /** The region's time, unless its nodes are too old to tell it. */
  timeMs(): number | undefined {
    return this.time && Math.round(this.time.toldMs + this.time.asked.agoMs());
  }

  /** Whether the time must be told anew before a call can be dated. It has then been asked for. */
  awaitsTime(): boolean {
    this.refreshTime();
    return this.time?.asked.leaptSince() ?? false;
  }

  send(text: string): void {
    if (!this.current) return;
    if (this.idle) {
      this.endIdleness();
      this.expectLife();
    }
    this.socket?.send(text);
  }

  close(): void {
    clearTimeout(this.timer);
    clearTimeout(this.renewal);
    const socket = this.socket;
    this.socket = this.current = this.time = undefined;
    this.unanswered = [];
    this.stopping = false;
    socket?.close();
  }

  private dial(): void {
    const node = this.options.nodes[this.turn++ % this.options.nodes.length]!;
    const socket = new this.Socket(node.replace(/^http/, "ws").replace(/\/?$/, "/v1/socket"));
    const ifCurrent = (action: () => void) => void (this.socket === socket && action());
    this.socket = socket;
    socket.addEventListener("open", () =>
      this.token().then(
        (token) => ifCurrent(() => this.greet(socket, token)),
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

  /** Under another subject, the ids and receipts of the open calls would mean nothing. */
  private greet(socket: Socket, token: string | undefined): void {
    const subject = subjectOf(token);
    if (this.region && subject !== this.subject) {
      return this.deny("the token names another subject, or none; use a client for each subject");
    }
    this.subject = subject;
    this.askedAtMs = performance.now();
    this.unanswered.push(new Asking());
    const seen = this.seen.join(",") || undefined;
    const heartbeatMs = this.heartbeatMs();
    socket.send(own({ op: "hello", token, heartbeat: HEARTBEAT_ID, heartbeatMs, finalDoubts: true, seen }));
  }

  private async token(): Promise<string | undefined> {
    const { token } = this.options;
    return typeof token === "function" ? token() : token;
  }

  private noteSeen(token: string): void {
    this.seen.push(token);
    while (this.seen.join(",").length > MOST_SEEN_CHARS) this.seen.shift();
  }

  private receive(node: string, reply: Reply): void {
    this.heard();
    if (reply.seen) this.noteSeen(reply.seen);
    if (reply.id === HEARTBEAT_ID) {
      this.stopping ||= reply.stopping === true;
      // No large message can have been under way, or this would have waited behind it.
      this.testPatience();
      this.failures = 0;
      return;
    }
    if (reply.id === OWN_ID) this.noteTime(reply);
    else this.refreshTime();
    if (this.current) {
      this.failures = 0;
      if (reply.id === RENEWAL_ID) this.renewInTime(reply);
      else if (reply.id === OWN_ID) this.patience = this.neededPatience;
      else {
        this.testPatience();
        this.events.received(reply);
      }
    } else if (reply.region && this.region && reply.region !== this.region) {
      // Another region knows nothing of this one's receipts, and its view lacks their updates.
      const more = this.turn % this.options.nodes.length !== 0;
      this.drop(more ? 0 : undefined);
    } else if (reply.region && reply.regionId) {
      this.region = reply.region;
      this.current = { node, region: reply.region, regionId: reply.regionId };
      this.numbers = (reply.protocol ?? 1) >= 2;
      this.pool = reply.pool;
      this.beats = (reply.heartbeatMs ?? Infinity) <= this.heartbeatMs();
      this.renewInTime(reply);
      this.events.opened(this.current);
    } else if (reply.status === "invalid") {
      this.deny(reply.reason ?? "the node would not take the token");
    } else {
      this.drop();
    }
  }

  /** Tries again and again until a token is taken. Otherwise the node closes the socket. */
  private renewInTime({ expiresInMs }: Partial<Reply>): void {
    if (expiresInMs === undefined) return;
    clearTimeout(this.renewal);
    if (expiresInMs < LEAST_RENEWED_MS || typeof this.options.token !== "function") return;
    const socket = this.socket;
    const present = (token?: string) =>
      this.socket === socket && this.send(withFields(encode({ op: "renew", token }), { id: RENEWAL_ID }));
    const delayMs = Math.min(LONGEST_TIMER_MS, expiresInMs * (0.7 + 0.2 * Math.random()));
    this.renewal = setTimeout(() => {
      this.renewInTime({ expiresInMs: expiresInMs - delayMs });
      this.token().then(present, () => {});
    }, delayMs);
  }

  private noteTime({ timeMs }: Reply): void {
    const asked = this.unanswered.shift() ?? new Asking();
    if (timeMs) {
      this.time = { toldMs: timeMs, asked };
      this.events.timeTold();
    }
  }

  private refreshTime(): void {
    const asked = this.unanswered.at(-1) ?? this.time?.asked;
    if (this.time && asked && (asked.agoMs() > TIME_EVERY_MS || asked.leaptSince())) this.ping();
  }

  /** The answer comes behind all that was asked for again, so no large message can still be due. */
  private testPatience(): void {
    if (this.patience > this.neededPatience && this.heardAtMs - this.askedAtMs > this.silenceMs()) this.ping();
  }

  private ping(): void {
    this.askedAtMs = performance.now();
    if (this.current) this.unanswered.push(new Asking());
    this.send(own({ op: "ping" }));
  }

  private heard(): void {
    const nowMs = performance.now();
    if (this.current && nowMs - this.heardAtMs > 2 * this.silenceMs()) {
      this.patientUntilMs = nowMs + PATIENT_FOR_MS;
      this.neededPatience = this.patience;
    } else if (nowMs > this.patientUntilMs) {
      this.patience = this.neededPatience = 1;
    }
    this.heardAtMs = nowMs;
    this.expectLife();
  }

  /**
   * A frozen node or a dead route closes nothing, so only silence shows it. But a large message is
   * silent too until it is whole, and would be asked for again, so the next socket gets longer.
   */
  private expectLife(): void {
    this.idle = false;
    this.after(this.silenceMs(), () => {
      this.idle = this.current !== undefined && !this.events.busy();
      const idleMs = Math.min(LONGEST_IDLE_MS, IDLE_SILENCES * this.silenceMs());
      const waitMs = (OVERDUE_SILENCES - 1) * this.silenceMs();
      if (this.idle) this.after(Math.max(0, idleMs - this.silenceMs()), () => this.probe());
      else if (this.current && this.beats) this.after(waitMs, () => this.probe(waitMs));
      else this.probe();
    });
  }

  private probe(waitedMs = 0): void {
    if (this.idle) this.endIdleness();
    this.ping();
    this.after(this.silenceMs() * (this.current ? this.patience : 1) - waitedMs, () => {
      if (this.current) {
        this.patience = Math.min(MOST_PATIENCE, 2 * this.patience);
        this.patientUntilMs = performance.now() + PATIENT_FOR_MS;
      }
      this.drop();
    });
  }

  /** The node owed nothing until now, so its silence so far shows no need of patience. */
  private endIdleness(): void {
    this.idle = false;
    this.heardAtMs = performance.now();
  }

  private silenceMs(): number {
    return this.options.silenceMs ?? 2500;
  }

  private heartbeatMs(): number {
    return Math.min(LONGEST_IDLE_MS, Math.ceil(HEARTBEAT_SILENCES * this.silenceMs()));
  }

  private deny(reason: string): void {
    this.drop();
    this.events.denied(new Invalid(reason));
  }

  /** Gives this node up, and goes on to the next. */
  private drop(pauseMs = backoffMs(this.failures++)): void {
    this.close();
    this.after(pauseMs, () => this.dial());
    this.events.dropped();
  }

  private after(delayMs: number, action: () => void): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(action, delayMs);
  }
}
