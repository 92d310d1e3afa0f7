// Shows that the judge can fail. It is given a small record that keeps every promise, and then that record with one flaw at a time.

import { readFileSync } from "node:fs";
import { digestOf, shorten } from "./digest.mjs";
import { judge } from "./judge/judge.mjs";
import { LINES } from "./judge/lines.mjs";
import { VERSIONS } from "./record/wider/wire.mjs";
import { WIDER_RECORDS } from "./self-test-wider.mjs";

const mark = (...entries) => ({ length: entries.length, digest: digestOf(entries) });
const confirmed = (...entries) => ({ status: "confirmed", version: entries.length, result: mark(...entries) });
const tentative = (version) => ({ status: "tentative", version, receipt: "r" });
const view = (version, entries) => ({ status: entries.length > version ? "tentative" : "confirmed", version, shown: shorten(entries, version) });
const refused = { status: "refused", version: undefined, result: undefined, shown: undefined };

/** The events have names, so that a flaw can say which it changes. Each call takes 10 ms. */
function soundRecord() {
  const at = (start, region, fields) => ({ event: "call", node: `${region}-1`, region, start, end: start + 10, ...fields });
  const [ledger, board] = [{ type: "Ledger", key: "l" }, { type: "Board", key: "shared-0" }];
  const append = (actor, update, more) => ({ ...actor, method: "append", args: [update], update, ...more });
  const look = (which) => ({ ...board, method: "entries", view: which });
  const receipt = (update) => ({ event: "receipt", ...board, update });
  const push = (end, shown) => ({ event: "push", watch: 1, node: "west-1", region: "west", ...look("tentative"), end, ...shown });
  const last = (actor, method, result) => at(90_000, "east", { ...actor, method, view: "latest", final: true, status: "confirmed", version: result.length, result });
  const fault = (kind, on, off, more) => ({ event: "fault", kind, nodes: [], regions: ["west"], from: on, on, off, until: off, ...more });
  const line = (what, id, other = "") => ({ what, id, other });
  const order = [11, 12, 13, 14, 15, 30];
  const [other, keys] = [{ type: "Ledger", key: "other" }, { type: "Board", key: "keys" }];
  const [ana, bo] = [{ type: "Purse", key: "ana" }, { type: "Purse", key: "bo" }];
  const task = { type: "Errand", key: "e", method: "run", args: [30, "l", "shared-0", "other"], update: 30 };
  return {
    kill: fault("kill", 0, 50, { regions: ["east"] }),
    first: at(100, "east", append(ledger, 1, confirmed(1))),
    doubt: at(200, "east", append(ledger, 2, { idempotencyKey: "k", status: "in_doubt" })),
    retry: at(300, "west", append(ledger, 2, { idempotencyKey: "k", ...confirmed(1, 2) })),
    repeat: at(400, "east", append(ledger, 2, { idempotencyKey: "k", ...confirmed(1, 2) })),
    conditional: at(500, "east", append(ledger, 3, { ifVersion: 2, ...confirmed(1, 2, 3) })),
    read: at(600, "west", { ...ledger, method: "mark", ...confirmed(1, 2, 3) }),
    rejection: at(700, "east", append(ledger, 4, { status: "rejected" })),
    refusal: at(800, "east", append(ledger, 5, { status: "refused" })),
    wrong: at(900, "east", append(ledger, 6, { wrong: true, status: "invalid" })),

    eastern: at(1000, "east", append(board, 11, confirmed(11))),
    cut: fault("cut", 1100, 3000),
    overHttp: at(1200, "west", append(board, 12, { wait: "tentative", ...tentative(1) })),
    onSocket: at(1300, "west", append(board, 13, { wait: "tentative", socket: 1, place: 1, ...tentative(1) })),
    nextOnSocket: at(1301, "west", append(board, 14, { wait: "tentative", socket: 1, place: 2, ...tentative(1) })),
    declined: at(1350, "west", append(board, 16, { wait: "tentative", ...tentative(1) })),
    declinedToo: at(1370, "west", append(board, 17, { wait: "tentative", ...tentative(1) })),
    cutView: at(1400, "west", { ...look("tentative"), ...view(1, [11, 12, 13, 14]) }),
    home: at(1500, "west", { type: "Ledger", key: "home", method: "mark", tag: "home", ...confirmed() }),
    pushInCut: push(1600, view(1, [11, 12, 13, 14])),
    laterInEast: at(2000, "east", append(board, 15, { wait: "tentative", ...tentative(1) })),
    laterCutView: at(2500, "west", { ...look("tentative"), ...view(1, [11, 12, 13, 14, 16, 17]) }),
    verdict12: at(4100, "west", { ...receipt(12), ...confirmed(11, 12) }),
    verdict13: at(4100, "west", { ...receipt(13), ...confirmed(11, 12, 13) }),
    verdict14: at(4100, "west", { ...receipt(14), socket: 1, event: "verdict", ...confirmed(11, 12, 13, 14) }),
    verdict15: at(4100, "east", { ...receipt(15), ...confirmed(11, 12, 13, 14, 15) }),
    verdict16: at(4100, "west", { ...receipt(16), status: "rejected" }),
    verdict17: at(4100, "west", { ...receipt(17), status: "rejected" }),
    askedAgain: at(4200, "west", { ...receipt(12), ...confirmed(11, 12) }),
    socketView: at(4300, "west", { ...look("confirmed"), socket: 1, ...view(5, order.slice(0, 5)) }),
    latestView: at(4400, "west", { ...look("latest"), ...view(5, order.slice(0, 5)) }),
    laterPush: push(4500, view(5, order.slice(0, 5))),
    task: at(5000, "east", { ...task, status: "confirmed", result: [mark(1, 2, 3, 30), mark(...order), mark(30)] }),
    news: at(5100, "east", { ...look("confirmed"), ...view(6, order) }),
    soonAfter: at(5200, "west", { ...look("confirmed"), minVersion: 6, ...view(6, order) }),
    plainRead: at(5250, "west", { ...look("confirmed"), ...view(6, order) }),
    lastPush: push(5300, view(6, order)),
    longAfter: at(12_000, "west", { ...look("confirmed"), ...view(6, order) }),

    traces: at(13_000, "east", { type: "Till", key: "t", method: "traces", status: "confirmed", result: { byThrow: 0 } }),
    deletion: at(14_000, "east", { type: "Ledger", key: "doomed", method: "delete", args: [], update: 40, status: "confirmed" }),
    afterDeletion: at(14_100, "west", append({ type: "Ledger", key: "doomed" }, 41, { status: "rejected" })),
    inOneRegion: at(15_000, "east", append(keys, 50, { idempotencyKey: "a", ...confirmed(50) })),
    inAnother: at(15_100, "north", append(keys, 50, { idempotencyKey: "a", ...confirmed(50) })),
    beforeLeave: at(16_000, "west", append(keys, 51, { idempotencyKey: "b", ...confirmed(50, 51) })),

    storm: fault("storm", 20_000, 21_000, { regions: [] }),
    bystander: at(20_100, "west", { type: "Ledger", key: "home", method: "mark", tag: "home", ...confirmed() }),
    stall: fault("stalled-store", 30_000, 31_000),
    secondCut: fault("cut", 30_000, 31_000),
    inStall: at(30_100, "west", { ...look("tentative"), ...view(5, order.slice(0, 5)), staleMs: 26_000 }),
    upgrade: fault("upgrade", 40_000, 41_000),
    ready: { event: "readiness", node: "west-1", at: 0, ready: true },
    inUpgrade: at(40_100, "west", { type: "Ledger", key: "home", method: "mark", ...confirmed() }),
    pause: fault("pause", 45_000, 50_000, { nodes: ["west-1"] }),
    whilePaused: at(45_100, "west", { type: "Ledger", key: "home", method: "mark", ...confirmed(), end: 50_500 }),
    ...Object.fromEntries(["old-disk", "empty-disk", "full-disk", "clock"].map((kind) => [kind, fault(kind, 51_000, 52_000)])),
    leave: fault("leave", 60_000, 61_500, { heir: "east" }),
    inLeave: at(60_100, "west", { ...look("tentative"), ...view(6, order) }),
    inHeir: at(62_000, "east", append(keys, 51, { idempotencyKey: "b", ...confirmed(50, 51) })),

    lastLedger: last(ledger, "entries", [1, 2, 3, 30]),
    lastOther: last(other, "entries", [30]),
    lastBoard: last(board, "entries", [...order]),
    lastCopy: { ...last(board, "entries", [...order]), view: "tentative" },
    lastKeys: last(keys, "entries", [50, 51]),
    lastAna: last(ana, "diary", [line("sent", 60, "bo"), line("sent", 61, "bo"), line("sent", 63, "bo"), line("returned", 63),
      line("reminder", 64), line("rang", 64, "3"), line("reminder", 65), line("cancelled", 65)]),
    lastBo: last(bo, "diary", [line("received", 60, "Purse/ana"), line("received", 61, "Purse/ana")]),
    finished: { event: "finished" },
  };
}

const set = Object.assign;
const endsAs = (read, result) => set(read, { result, version: result.length });

/** The lines that must break, what the flaw is, and how it is planted. */
const FLAWS = [
  ["R1.a R6.a R7 R8 R58 R61 R62 R69 R71", "a confirmed update is gone", (r) => endsAs(r.lastLedger, [1, 2, 30])],
  ["R1.b", "two confirmed updates have changed places", (r) => endsAs(r.lastLedger, [1, 3, 2, 30])],
  ["R2.a R11", "a second activation confirmed an update on another history", (r) => set(r.conditional, confirmed(1, 99, 3))],
  ["R2.b", "a read misses a confirmed update", (r) => set(r.read, confirmed(1, 2))],
  ["R2.c", "a refusal takes 2.1 s", (r) => (r.refusal.end += 2100)],
  ["R2.c", "a node answers 2.1 s after its pause", (r) => (r.whilePaused.end = 52_100)],
  ["R3.a", "a copy has another order", (r) => set(r.longAfter, view(6, [11, 13, 12, 14, 15, 30]))],
  ["R3.a", "a copy never catches up", (r) => endsAs(r.lastCopy, [11, 12, 13, 14, 15])],
  ["R3.b", "a view has another region's tentative update", (r) => set(r.laterCutView, view(1, [11, 15, 12, 13, 14]))],
  ["R3.b", "a view has an update twice", (r) => set(r.cutView, view(1, [11, 12, 13, 14, 12]))],
  ["R3.b", "a view still has a rejected update", (r) => set(r.inStall, view(6, [11, 12, 13, 14, 15, 30, 16]))],
  ["R3.c", "a view lacks an accepted update", (r) => set(r.cutView, view(1, [11, 13, 14]))],
  ["R3.d", "a view has a later update first", (r) => set(r.cutView, view(1, [11, 13, 12, 14]))],
  ["R3.d", "a view has a socket's updates the wrong way round", (r) => set(r.cutView, view(1, [11, 12, 14, 13]))],
  ["R4 R36", "a copy is 7 s behind, and does not say so", (r) => set(r.longAfter, view(5, [11, 12, 13, 14, 15]))],
  ["R5.a", "a cut-off region refuses a view", (r) => set(r.cutView, refused)],
  ["R5.b", "a region without its store refuses a view", (r) => set(r.inStall, refused)],
  ["R5.b", "a busy actor's view is refused while every store is away", (r) => set(r, { everyStore: { ...r.stall, kind: "every-store" }, inStall: { ...r.inStall, ...refused } })],
  ["R5.c", "a tentative update never gets a verdict", (r) => set(r.verdict16, { status: "tentative" })],
  ["R5.c R1.a", "a receipt says confirmed of an update that was dropped", (r) => set(r.verdict16, { status: "confirmed" })],
  ["R5.d", "a tentative update is lost", (r) => set(r.verdict16, { lost: true })],
  ["R5.d", "it is lost with its host alone", (r) => loseWith(r, ["west-1"], 1400)],
  ["R5.d", "it is lost with its host and a node of another region", (r) => loseWith(r, ["west-1", "east-1"], 1400)],
  ["R5.d", "it is lost with two nodes that are killed", (r) => loseWith(r, ["west-1", "west-2"], 1400, "kill")],
  ["R5.d", "it is lost with two nodes that lose their power", (r) => loseWith(r, ["west-1", "west-2"], 1400)],
  ["R6.b", "calls are refused with no fault in force", (r) => set(r.traces, refused)],
  ["R6.b", "an actor cannot be read in the end", (r) => set(r.lastOther, refused)],
  ["R9", "a region's updates are confirmed out of order", (r) => endsAs(r.lastBoard, [11, 13, 12, 14, 15, 30])],
  ["R9", "an update waits for 14 s with no fault", (r) => set(r.verdict16, { status: "tentative", start: 15_000, end: 15_010 })],
  ["R10", "a bystander waits for a second", (r) => (r.bystander.end += 1000)],
  ["R12", "a rejected update is applied", (r) => endsAs(r.lastLedger, [1, 2, 3, 30, 4])],
  ["R13", "a refused update is applied", (r) => endsAs(r.lastLedger, [1, 2, 3, 30, 5])],
  ["R13", "an update that nobody sent is applied", (r) => endsAs(r.lastLedger, [1, 2, 3, 30, 99])],
  ["R14", "retries stay in doubt", (r) => [r.retry, r.repeat].forEach((it) => set(it, refused, { status: "in_doubt" }))],
  ["R15", "a key is applied twice", (r) => endsAs(r.lastLedger, [1, 2, 3, 30, 2])],
  ["R16", "a repeat gets another outcome", (r) => set(r.repeat, refused, { status: "rejected" })],
  ["R17", "a key is applied in two regions", (r) => endsAs(r.lastKeys, [50, 51, 50])],
  ["R18", "a key is applied again by the heir", (r) => endsAs(r.lastKeys, [50, 51, 51])],
  ["R19", "a failed update leaves a trace", (r) => (r.traces.result.byThrow = 1)],
  ["R20", "a version is one too high", (r) => r.read.version++],
  ["R21", "a conditional update is applied at another version", (r) => (r.conditional.ifVersion = 1)],
  ["R22", "a receipt takes 2.1 s", (r) => (r.askedAgain.end += 2100)],
  ["R23", "a wrong request is run", (r) => set(r.wrong, { status: "rejected" })],
  ["R24", "a receipt takes its verdict back", (r) => set(r.askedAgain, refused, { status: "tentative" })],
  ["R24", "a receipt has expired", (r) => set(r.askedAgain, refused, { status: "in_doubt", finalDoubt: true })],
  ["R24", "a receipt is forgotten", (r) => set(r.askedAgain, refused, { status: "invalid" })],
  ["R30", "a cut-off region refuses its own actor", (r) => set(r.home, refused)],
  ["R31", "a socket's updates are confirmed out of order", (r) => endsAs(r.lastBoard, [11, 12, 14, 13, 15, 30])],
  ["R33", "a confirmed view goes back", (r) => set(r.longAfter, view(5, [11, 12, 13, 14, 15]))],
  ["R33 R34", "a socket's view lacks an update whose verdict it gave", (r) => set(r.socketView, view(3, [11, 12, 13]))],
  ["R34", "minVersion is ignored", (r) => set(r.soonAfter, view(5, [11, 12, 13, 14, 15]))],
  ["R35", "the latest view is behind", (r) => set(r.latestView, view(4, [11, 12, 13, 14]))],
  ["R37", "a leaving region refuses a view", (r) => set(r.inLeave, refused)],
  ["R39", "a task makes an update twice", (r) => endsAs(r.lastOther, [30, 30])],
  ["R39", "a task's result is not what it did", (r) => (r.task.result[2] = mark(7, 30))],
  ["R42", "a letter arrives that no update sent", (r) => r.lastAna.result.shift()],
  ["R43 R8", "a letter never arrives", (r) => r.lastBo.result.pop()],
  ["R43", "a letter arrives twice", (r) => r.lastBo.result.push(r.lastBo.result[1])],
  ["R43", "a letter and its fallback are both applied", (r) => r.lastAna.result.push({ what: "returned", id: 60 })],
  ["R44", "letters overtake each other", (r) => r.lastBo.result.reverse()],
  ["R45", "a reminder never fires", (r) => r.lastAna.result.splice(5, 1)],
  ["R45", "a cancelled reminder fires", (r) => r.lastAna.result.push({ what: "rang", id: 65, other: "3" })],
  ["R45", "a reminder fires early", (r) => delete r.clock && (r.lastAna.result[5].other = "-50")],
  ["R46", "a deleted actor is updated", (r) => set(r.afterDeletion, { status: "confirmed" })],
  ["R52", "a watch shows a value that never existed", (r) => set(r.laterPush, view(5, [11, 12, 13, 15, 14]))],
  ["R53", "a watch goes back", (r) => set(r.laterPush, view(0, []))],
  ["R53", "a tentative update leaves a watch", (r) => set(r.laterPush, view(2, [11, 12, 14]))],
  ["R54", "a watch misses the last change", (r) => delete r.lastPush],
  ["R60", "a call fails in an upgrade", (r) => set(r.inUpgrade, refused)],
  ["R85", "a node does not come back", (r) => (r.trouble = { event: "trouble", text: "west-1 has ended by itself" })],
];

function loseWith(record, nodes, at, kind = "power-loss") {
  set(record.verdict16, { lost: true });
  record.deaths = { event: "fault", kind, nodes, regions: ["west"], from: at, on: at, off: at + 100, until: at + 100 };
}

function linesOf(record) {
  const { lines } = judge(Object.values(record));
  const where = (test) => Object.keys(LINES).filter((id) => lines.has(id) && test(lines.get(id)));
  return { broken: where((it) => it.broken > 0), exercised: where((it) => it.cases > 0) };
}

export function selfTest(say) {
  let passed = true;
  const expect = (holds, text) => {
    say(`${holds ? "ok    " : "FAILED"} ${text}`);
    passed &&= holds;
  };
  const tested = new Set();
  for (const [makeRecord, flaws] of [[soundRecord, FLAWS], ...WIDER_RECORDS]) {
    const sound = linesOf(makeRecord());
    expect(sound.broken.length === 0, `the sound record breaks nothing ${sound.broken.join(" ")}`);
    for (const [ids, flaw, plant] of flaws) {
      const record = makeRecord();
      plant(record);
      const { broken } = linesOf(record);
      expect(ids.split(" ").every((id) => broken.includes(id)), `${ids}: ${flaw}`);
      for (const id of ids.split(" ")) if (sound.exercised.includes(id)) tested.add(id);
    }
  }
  const untested = Object.keys(LINES).filter((id) => !tested.has(id));
  expect(untested.length === 0, `every line is seen both to hold and to break ${untested.join(" ")}`);
  const formats = readFileSync("runtime/core/src/main/java/dev/tern/core/Formats.java", "utf8");
  expect(formats.includes(`WIRE = new Span(${VERSIONS[1]}, ${VERSIONS[0]})`), "the hostile player speaks the nodes' wire format");
  return passed;
}
