import type { TestContext } from "node:test";
import { type Options, Tern } from "tern-client";
import { eventually } from "./cluster.js";

type Listener = (event: { data: unknown }) => void;

/** A node's end of one socket. It greets by itself, and says nothing else unless it is told to. */
export class ScriptedSocket {
  /** The requests that came, as text. */
  readonly requests: string[] = [];
  closed = false;
  pings = 0;
  private readonly listeners = new Map<string, Listener>();

  constructor(readonly url: string) {
    setTimeout(() => this.emit("open"));
  }

  addEventListener(type: string, listener: Listener): void {
    this.listeners.set(type, listener);
  }

  /** What its greeting said that tasks had seen. */
  seen?: string;

  send(text: string): void {
    const { op, seen } = JSON.parse(text);
    this.seen ??= seen;
    if (op === "hello") this.greet();
    else if (op === "ping") this.pings++;
    else this.requests.push(text);
  }

  close(): void {
    this.closed = true;
  }

  /** Answers the latest request with these fields, given as JSON. */
  answer(fields: string): void {
    this.emit("message", `{"id":${JSON.parse(this.requests.at(-1)!).id},${fields}}`);
  }

  emit(type: string, data?: string): void {
    if (!this.closed) this.listeners.get(type)?.({ data });
  }

  /** Its region is the host in its address. */
  protected greet(more: object = {}): void {
    const region = new URL(this.url).hostname;
    this.emit("message", JSON.stringify({ id: 0, status: "ok", region, regionId: region.length, ...more }));
  }
}

/** A client whose nodes the test speaks for. While `online` is off, none of them greets. */
export class Script {
  readonly sockets: ScriptedSocket[] = [];
  readonly client: Tern;
  online = true;
  /** What a greeting tells. A node of an earlier release tells none. */
  timeMs?: number;
  greeting: { protocol?: number; expiresInMs?: number; heartbeatMs?: number } = { protocol: 2 };

  constructor(t: TestContext, options: Partial<Options> = {}) {
    const script = this;
    class Listed extends ScriptedSocket {
      constructor(url: string) {
        super(url);
        script.sockets.push(this);
      }

      protected override greet(): void {
        if (script.online) super.greet({ timeMs: script.timeMs, ...script.greeting });
        else this.emit("close");
      }
    }
    const patient = { timeoutMs: 3_600_000, silenceMs: 60_000 };
    this.client = new Tern({ nodes: ["http://west"], WebSocket: Listed, ...patient, ...options });
    t.after(() => this.client.close());
  }

  /** The open socket, once it has had so many requests. */
  async asked(requests = 1): Promise<ScriptedSocket> {
    const open = () => this.sockets.find((it) => !it.closed && it.requests.length >= requests);
    await eventually("a request", open);
    return open()!;
  }
}
