// The self-test's records for the wider scenarios, each with the flaws that are planted in it.

import { digestOf, fingerprint, shorten } from "./digest.mjs";

const set = Object.assign;
const at = (start, region, fields) => ({ event: "call", node: `${region}-1`, region, start, end: start + 10, ...fields });
const confirmed = (...entries) => ({ status: "confirmed", version: entries.length, result: { length: entries.length, digest: digestOf(entries) } });
const failed = (status) => ({ status, version: undefined, result: undefined });
const append = (actor, update, more) => ({ ...actor, method: "append", args: [update], update, ...more });
const last = (actor, result, method = "entries") =>
  at(90_000, "east", { ...actor, method, view: "latest", final: true, status: "confirmed", version: result.length, result });
const endsAs = (read, result) => set(read, { result, version: result.length });
const operation = (command, sound, from) => ({ event: "operation", command, sound, succeeded: sound, from, until: from + 100, output: "" });
const [ledger, board] = [{ type: "Ledger", key: "l" }, { type: "Board", key: "b" }];
const finished = { event: "finished" };

function clientsRecord() {
  const [java, typescript] = [{ library: "java", deadlineMs: 1700 }, { library: "typescript", deadlineMs: 5000 }];
  return {
    doubt: at(100, "east", append(ledger, 1, { ...java, idempotencyKey: "k", status: "in_doubt" })),
    stillInDoubt: at(200, "east", append(ledger, 1, { ...java, idempotencyKey: "k", status: "in_doubt" })),
    retry: at(300, "east", append(ledger, 1, { ...java, idempotencyKey: "k", ...confirmed(1) })),
    refusal: at(400, "east", append(ledger, 2, { ...java, status: "refused" })),
    slow: at(500, "east", append(board, 3, { ...typescript, status: "tentative", version: 0, receipt: "r", end: 4000 })),
    verdict: at(500, "east", { event: "verdict", ...board, update: 3, ...confirmed(3), end: 4100 }),
    early: at(4200, "east", append(board, 4, { ...java, place: 1, idempotencyKey: "e", status: "in_doubt" })),
    later: at(4300, "east", append(board, 5, { ...java, place: 2, status: "in_doubt" })),
    earlyAgain: at(4400, "east", append(board, 4, { ...java, place: 3, idempotencyKey: "e", ...confirmed(3, 4) })),
    where: { event: "client-region", ...typescript, node: "t", at: 600, home: "1", found: "1" },
    cut: { event: "fault", kind: "cut", nodes: [], regions: ["west"], from: 0, on: 0, off: 5000, until: 5000 },
    lastLedger: last(ledger, [1]),
    lastBoard: last(board, [3, 4, 5]),
    finished,
  };
}

const CLIENT_FLAWS = [
  ["R32", "a repeated key takes a later place", (r) => endsAs(r.lastBoard, [3, 5, 4])],
  ["R56", "a client answers after its deadline", (r) => (r.refusal.end += 2100)],
  ["R56", "a client says refused of an update that was applied", (r) => endsAs(r.lastLedger, [1, 2])],
  ["R56", "a client says refused of a key that is in doubt", (r) => (r.stillInDoubt.status = "refused")],
  ["R57", "a client has an update applied twice", (r) => endsAs(r.lastBoard, [3, 3])],
  ["R57", "a client sends another argument than it was given", (r) => endsAs(r.lastBoard, [-3])],
  ["R57", "a client gives no verdict", (r) => delete r.verdict],
  ["R57", "a client changes region", (r) => (r.where.found = "2")],
];

function ordealsRecord() {
  const ordeal = (line, from) => ({ event: "ordeal", line, name: "an ordeal", from, until: from + 1000, ended: [] });
  const trespass = (who) => ({ event: "trespass", who, what: "a call", code: 403 });
  return {
    largest: at(100, "east", append(ledger, 1, { tag: "largest", args: [1, 4], text: "ab", times: 3, ...confirmed(1) })),
    overfilling: at(200, "east", append(ledger, 2, { tag: "overfilling", status: "rejected" })),
    texts: { event: "texts", ...ledger, at: 300, texts: { 1: fingerprint("abab") } },
    spinning: at(400, "east", append(ledger, 3, { tag: "hostile", chore: "SPIN", status: "rejected" })),
    throwing: at(500, "east", append(ledger, 4, { tag: "hostile", chore: "THROW", status: "rejected", reason: "bug-1" })),
    honest: at(600, "east", append(ledger, 5, { tag: "honest", ...confirmed(1, 5) })),
    banned: at(700, "east", append(ledger, 6, { tag: "banned", status: "invalid" })),
    released: at(800, "east", append(ledger, 6, { tag: "banned", ...confirmed(1, 5, 6) })),
    sharedKey: at(900, "east", append(ledger, 7, { tag: "shared-key", ...confirmed(1, 5, 6, 7) })),
    flood: ordeal("R83", 1000),
    bystander: at(1100, "east", { ...ledger, method: "mark", ...confirmed(1, 5, 6, 7) }),
    backlog: ordeal("R38", 3000),
    stranger: trespass("stranger"),
    player: trespass("player"),
    expired: trespass("expired"),
    rate: { event: "rate", who: "mallory", from: 0, until: 5000, served: 340, weight: 1, connections: 3 },
    lastLedger: last(ledger, [1, 5, 6, 7]),
    finished,
  };
}

const ORDEAL_FLAWS = [
  ["R27", "the largest argument is turned away", (r) => set(r.largest, failed("invalid"))],
  ["R27", "an actor is overfilled", (r) => set(r.overfilling, { status: "confirmed" })],
  ["R27", "the largest result cannot be read", (r) => delete r.texts.texts],
  ["R1.a", "other text is stored than was confirmed", (r) => (r.texts.texts[1] = fingerprint("aba?"))],
  ["R38", "a backlog ends a node", (r) => r.backlog.ended.push("east-1")],
  ["R75", "a stopped run keeps its change", (r) => endsAs(r.lastLedger, [1, 5, 6, 7, 3])],
  ["R75", "a spinning update never gets a verdict", (r) => (r.spinning.status = "tentative")],
  ["R76", "an honest player is banned", (r) => set(r.honest, failed("invalid"))],
  ["R76", "a ban uses up a key", (r) => set(r.released, failed("rejected"))],
  ["R77", "an exception's text is given away", (r) => (r.throwing.reason = "the password is swordfish")],
  ["R80", "a stranger is served", (r) => (r.stranger.code = 200)],
  ["R81", "a player's call is run against the rules", (r) => (r.player.code = 409)],
  ["R81", "a player uses up another's key", (r) => endsAs(r.lastLedger, [1, 5, 6])],
  ["R82", "an expired token works", (r) => (r.expired.code = 200)],
  ["R83", "a player gets past his rate", (r) => (r.rate.served = 400)],
  ["R83", "a player costs bystanders their service", (r) => set(r.bystander, failed("refused"))],
];

function backupRecord() {
  const restored = (call) => ({ ...call, event: "restored-call" });
  return {
    before: at(100, "east", append(ledger, 1, confirmed(1))),
    backup: operation("backup", true, 200),
    after: at(400, "east", append(ledger, 2, confirmed(1, 2))),
    lastLedger: last(ledger, [1, 2]),
    open: at(210, "east", append(board, 3, { socket: 1, place: 1, ...confirmed(4, 3), end: 500 })),
    next: at(220, "east", append(board, 5, { socket: 1, place: 2, ...confirmed(4, 3, 5), end: 500 })),
    overtaking: at(350, "west", append(board, 4, confirmed(4))),
    lastBoard: last(board, [4, 3, 5]),
    newBoard: restored(last(board, [3])),
    damaged: operation("restore from a damaged backup", false, 91_000),
    repeat: restored(at(92_000, "east", append(ledger, 1, confirmed(1)))),
    newLedger: restored(last(ledger, [1])),
    newAna: restored(last({ type: "Purse", key: "ana" }, [{ what: "sent", id: 60, other: "bo" }], "diary")),
    newBo: restored(last({ type: "Purse", key: "bo" }, [{ what: "received", id: 60, other: "Purse/ana" }], "diary")),
    finished,
  };
}

const BACKUP_FLAWS = [
  ["R73", "a backup lacks an earlier update", (r) => endsAs(r.newLedger, [])],
  ["R73", "a backup holds a state that never was", (r) => endsAs(r.newLedger, [1, 9])],
  ["R73", "an update from after the backup takes another place", (r) => endsAs(r.newBoard, [3, 4])],
  ["R73", "one that goes on is applied twice", (r) => endsAs(r.newBoard, [3, 3])],
  ["R73", "two of one socket go on in the wrong order", (r) => endsAs(r.newBoard, [5, 3])],
  ["R73", "one that was refused goes on", (r) => set(r.open, failed("refused"))],
  ["R73", "one that had ended takes another place", (r) => set(r.open, { start: 100, end: 150 })],
  ["R73", "a backup lacks an outcome", (r) => set(r.repeat, confirmed(1, 1))],
  ["R73", "a backup lacks a letter", (r) => r.newBo.result.pop()],
  ["R73", "a restored actor cannot be read", (r) => set(r.newLedger, failed("refused"))],
  ["R73", "a damaged backup is taken", (r) => (r.damaged.succeeded = true)],
];

function lossRecord() {
  return {
    before: at(100, "west", append(ledger, 1, confirmed(1))),
    backup: operation("backup", true, 200),
    undone: at(400, "west", append(ledger, 2, confirmed(1, 2))),
    elsewhere: at(500, "east", append(board, 3, confirmed(3))),
    loss: { event: "fault", kind: "loss", nodes: [], regions: ["west"], from: 1000, on: 1000, off: 2000, until: 2000 },
    repeat: at(3000, "east", append(ledger, 2, { status: "in_doubt" })),
    lastLedger: last(ledger, [1]),
    lastBoard: last(board, [3]),
    finished,
  };
}

const LOSS_FLAWS = [
  ["R73", "a restore gives the lost region's actors up", (r) => endsAs(r.lastLedger, [])],
  ["R74", "an actor elsewhere goes back", (r) => endsAs(r.lastBoard, [])],
  ["R74", "an update is applied twice", (r) => endsAs(r.lastBoard, [3, 3])],
  ["R74", "a repeat is confirmed for an update that was undone", (r) => set(r.repeat, confirmed(1, 2))],
];

function dutiesRecord() {
  const [far, old] = [{ type: "Ledger", key: "far" }, { type: "Ledger", key: "old" }];
  const due = (start, update, line, ...entries) => at(start, "east", append(ledger, update, { due: { line, by: start + 100 }, ...confirmed(...entries, update) }));
  return {
    task: at(100, "east", { type: "Errand", key: "e", method: "run", args: [1, "l", "b", "far"], update: 1, status: "in_doubt" }),
    progress: { event: "abandoned", at: 150, task: 1, times: [1, 1, 1] },
    cut: { event: "fault", kind: "cut", nodes: [], regions: ["west"], from: 0, on: 0, off: 150, until: 150 },
    dated: at(200, "east", append(ledger, 2, { date: 1, minutesAgo: 0, ...confirmed(1, 2) })),
    early: at(300, "east", append(ledger, 3, { date: 1, wrong: true, minutesAgo: -10, status: "invalid" })),
    failover: due(400, 4, "R90", 1, 2),
    restart: due(600, 5, "R91", 1, 2, 4),
    R98: due(650, 7, "R98", 1, 2, 4, 5),
    R99: due(700, 8, "R99", 1, 2, 4, 5, 7),
    R100: due(750, 9, "R100", 1, 2, 4, 5, 7, 8),
    R116: due(775, 10, "R116", 1, 2, 4, 5, 7, 8, 9),
    pair: { event: "pair", faults: ["link", "backup"], backups: ["whole"], from: 0, mended: 150, until: 200 },
    replaced: { event: "replaced", region: "west", at: 800 },
    inOldRegion: at(900, "west", append(old, 6, { tag: "hostile", status: "refused" })),
    status: { event: "status", node: "east-1", at: 1000, lacking: true, problems: [{ runbook: "TernNodeDown" }, { runbook: "TernReplicaMissing" }] },
    lastLedger: last(ledger, [1, 2, 4, 5, 7, 8, 9, 10]),
    lastBoard: last(board, [1]),
    lastFar: last(far, [1]),
    finished,
  };
}

const DUTY_FLAWS = [
  ["R87", "a task stays half done", (r) => (r.progress.times[2] = 0)],
  ["R88", "a dated call is applied twice", (r) => endsAs(r.lastLedger, [1, 2, 4, 5, 7, 8, 9, 2])],
  ["R88", "a call from the future is applied", (r) => endsAs(r.lastLedger, [1, 2, 4, 5, 7, 8, 9, 3])],
  ["R89", "a replaced region confirms", (r) => set(r.inOldRegion, confirmed(6))],
  ["R90", "a failover waits for the cut to heal", (r) => (r.failover.end += 150)],
  ["R91", "a restarted region confirms nothing", (r) => set(r.restart, failed("refused"))],
  ["R116", "a backup lacks a region that is within reach", (r) => set(r.pair, { backups: ["lacks oregon"] })],
  ...["R98", "R99", "R100", "R116"].map((line) => [line, "an update that was due is refused", (r) => set(r[line], failed("refused"))]),
  ["R92", "a group that lacks a replica is called well", (r) => r.status.problems.pop()],
];

function promotionRecord() {
  const [vault, purse, other] = [{ type: "Ledger", key: "vault" }, { type: "Purse", key: "p" }, { type: "Purse", key: "q" }];
  const due = (start, number, line, ...before) => at(start, "west", append(ledger, number, { due: { line, by: start + 100 }, ...confirmed(...before, number) }));
  return {
    spared: due(100, 1, "R104"),
    tail: at(1800, "west", append(ledger, 2, confirmed(1, 2))),
    marked: at(1900, "west", append(vault, 3, { method: "appendSurviving", ...confirmed(3) })),
    abroad: at(1900, "east", append(board, 4, confirmed(4))),
    viewAbroad: at(1950, "east", { ...board, method: "entries", view: "confirmed", status: "confirmed", version: 1, shown: shorten([4], 1) }),
    trade: at(1950, "east", { type: "Errand", key: "e", method: "trade", args: [7, "payer", "payee"], update: 7, status: "in_doubt" }),
    unshipped: at(1980, "west", append(board, 8, { status: "tentative", version: 1, receipt: "r" })),
    destroyed: { event: "destroyed", region: "west", nodes: ["west-1"], from: 2000, until: 2010 },
    loss: { event: "fault", kind: "loss", nodes: [], regions: ["west"], from: 2000, on: 2010, off: 9000, until: 9000 },
    served: { ...due(9000, 5, "R103", 1), node: "west-at-east-1", version: 7_000_002 },
    readAtNewSite: at(9200, "west", { ...ledger, method: "mark", node: "west-at-east-1", ...confirmed(1, 5), version: 7_000_002 }),
    atOldSite: at(9500, "west", append(ledger, 9, { status: "refused" })),
    readAtOldSite: at(9500, "west", { ...ledger, method: "mark", status: "refused" }),
    verdict: at(9600, "west", { event: "receipt", node: "west-at-east-1", ...board, update: 8, status: "rejected", lost: true }),
    lastPayer: last({ type: "Ledger", key: "payer" }, [7]),
    lastPayee: last({ type: "Ledger", key: "payee" }, [7]),
    lastLedger: last(ledger, [1, 5]),
    lastVault: last(vault, [3]),
    lastBoard: last(board, [4]),
    sender: last(purse, [{ what: "sent", id: 6, other: "q" }], "diary"),
    receiver: last(other, [{ what: "received", id: 6, other: "Purse/p" }], "diary"),
    finished,
  };
}

const PROMOTION_FLAWS = [
  ["R117", "a lost version is used again", (r) => set(r.served, { version: r.tail.version })],
  ["R101", "an update from two seconds before is lost", (r) => endsAs(r.lastLedger, [5])],
  ["R101", "a marked update is lost", (r) => endsAs(r.lastVault, [])],
  ["R102", "an order that another region saw is taken back", (r) => endsAs(r.lastBoard, [])],
  ["R102", "a letter arrived that was never sent", (r) => endsAs(r.sender, [])],
  ["R101", "an update from 0.6 s before is lost", (r) => set(r.tail, { start: 1390, end: 1400 })],
  ["R101", "a repeat hides that an old update was lost", (r) => endsAs(r.lastLedger, [5, 1]) && set(r.served, confirmed(5))],
  ["R101", "an update that began after the end is lost", (r) => set(r.tail, at(2100, "east"))],
  ["R101", "an actor with a marked update cannot be read", (r) => set(r.lastVault, failed("refused"))],
  ["R101", "no marked update was at stake", (r) => set(r.marked, failed("in_doubt"))],
  ["R102", "a view that another region saw is taken back", (r) => set(r.viewAbroad, { version: 2, shown: shorten([4, 8], 2) })],
  ["R102", "a verdict without a result is taken back abroad", (r) => set(r.unshipped, at(1980, "east", failed("confirmed")))],
  ["R102", "a letter was sent and never arrived", (r) => endsAs(r.receiver, [])],
  ["R102", "half a trade is lost", (r) => endsAs(r.lastPayer, [])],
  ["R102", "a trade is doubled", (r) => [r.lastPayer, r.lastPayee].map((it) => endsAs(it, [7, 7]))],
  ["R105", "the old site confirms an update", (r) => set(r.atOldSite, confirmed(1, 2, 9))],
  ["R105", "the old site confirms a read", (r) => set(r.readAtOldSite, confirmed(1, 2))],
  ["R106", "a refused update is applied", (r) => endsAs(r.lastLedger, [1, 5, 9])],
  ["R106", "an update that was rejected as lost is applied", (r) => endsAs(r.lastBoard, [4, 8])],
  ["R106", "a receipt gets no verdict", (r) => delete r.verdict],
  ["R103", "the promoted region never confirms", (r) => set(r.served, failed("in_doubt"))],
  ["R103", "the promoted region confirms late", (r) => (r.served.end += 150)],
  ["R104", "a call waits for a lost standby", (r) => (r.spared.end += 150)],
];

function numberedRecord() {
  const attempt = (start, answer) => at(start, "east", append(ledger, 1, { idempotencyKey: "tern#1.9f3c0a17b2d4e688.1.1", socket: 1, ...answer }));
  return { first: attempt(100, confirmed(1)), repeat: attempt(200, confirmed(1)), lastLedger: last(ledger, [1]), finished };
}

const NUMBERED_FLAWS = [
  ["R107", "a numbered key is applied twice", (r) => endsAs(r.lastLedger, [1, 1])],
  ["R107", "its repeat is rejected, though it was applied", (r) => set(r.repeat, failed("rejected"))],
];

function feedRecord() {
  const batch = (start, ...entries) => ({ event: "feed", start, end: start + 10, round: 1, caughtUp: true, changes: [{ key: "l", version: entries.length, digest: digestOf(entries) }] });
  return {
    first: at(100, "east", append(ledger, 1, confirmed(1))),
    early: batch(200, 1),
    second: at(300, "east", append(ledger, 2, confirmed(1, 2))),
    late: batch(400, 1, 2),
    again: { ...batch(500, 1, 2), caughtUp: false },
    lastLedger: last(ledger, [1, 2]),
    end: { event: "feed-end", caughtUp: true },
    finished,
  };
}

const FEED_FLAWS = [
  ["R108", "the feed catches up without a change", (r) => r.late.changes.pop()],
  ["R108", "a version falls within a round", (r) => (r.again.changes = r.early.changes)],
  ["R108", "the feed gives a state that never was", (r) => r.early.changes[0].digest++],
  ["R108", "an actor goes back, and no round begins", (r) => endsAs(r.lastLedger, [1]) && (r.loss = lossRecord().loss)],
  ["R108", "the feed never catches up", (r) => (r.end.caughtUp = false)],
];

function tasksRecord() {
  const followed = (line) => ({ event: "tasks", line, at: 5000, progress: [{ task: 1, times: [1, 1, 1] }] });
  return {
    task: at(100, "east", { type: "Errand", key: "e", method: "launch", args: [1, "l", "b", "far"], update: 1, status: "confirmed" }),
    later: at(200, "east", append(board, 2, confirmed(2))),
    R118: followed("R118"),
    R119: followed("R119"),
    lastBoard: last(board, [2, 1]),
    finished,
  };
}

const TASK_FLAWS = [
  ["R118", "a task never wakes", (r) => (r.R118.progress[0].times = [1, 0, 0])],
  ["R118", "the tasks' actors cannot be read", (r) => (r.R118.progress = null)],
  ["R119", "a backup has a task's effect without its cause", (r) => (r.R119.progress[0].times = [0, 1, 1])],
  ["R119", "a restored task repeats a step", (r) => (r.R119.progress[0].times = [1, 2, 1])],
  ["R1.a", "a letter never starts its task", (r) => endsAs(r.lastBoard, [2])],
];

function crowdRecord() {
  const tavern = { type: "Purse", key: "tavern" };
  const turn = (what, atMs) => ({ what, id: 9, other: String(atMs) });
  return {
    growth: { event: "growth", from: 0, until: 150 },
    pooled: at(100, "east", append(board, 1, { idempotencyKey: "tern#1.9f3c0a17b2d4e688.1.1.5b0e77c1a94d20f3.17", socket: 1, ...confirmed(1) })),
    visit: { event: "visit", ...tavern, player: 9, node: "east-1", start: 1000, end: 9000, askedMs: 1000, shownMs: 1100, aliveMs: 8500, closedMs: 9000 },
    lastBoard: last(board, [1]),
    lastTavern: last(tavern, [turn("joined", 1050), turn("left", 18_000)], "diary"),
    finished,
  };
}

const CROWD_FLAWS = [
  ["R120", "a call fails as shards move", (r) => set(r.pooled, failed("in_doubt"))],
  ["R121", "a pooled update is applied twice", (r) => endsAs(r.lastBoard, [1, 1])],
  ["R121", "one is applied, and rejected as lost", (r) => set(r.pooled, failed("rejected"), { lost: true })],
  ["R122.a", "a watcher never joins", (r) => endsAs(r.lastTavern, [])],
  ["R122.a", "he never leaves", (r) => r.lastTavern.result.pop()],
  ["R122.b", "he leaves after 6 s", (r) => (r.lastTavern.result[1].other = "15000")],
  ["R122.c", "he leaves after 13 s", (r) => (r.lastTavern.result[1].other = "22000")],
];

export const WIDER_RECORDS = [[tasksRecord, TASK_FLAWS], [crowdRecord, CROWD_FLAWS], [feedRecord, FEED_FLAWS], [numberedRecord, NUMBERED_FLAWS], [promotionRecord, PROMOTION_FLAWS], [clientsRecord, CLIENT_FLAWS], [ordealsRecord, ORDEAL_FLAWS], [backupRecord, BACKUP_FLAWS], [lossRecord, LOSS_FLAWS], [dutiesRecord, DUTY_FLAWS]];
