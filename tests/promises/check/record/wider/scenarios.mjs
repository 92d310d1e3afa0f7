// The scenarios that add other kinds of request to the load. They run on the wider build of the actors.
//
// Each has `during`, which is run under the load. `prepare` is run before its cluster starts, and `afterwards` once all is read back.
// `secure` asks for TLS and tokens, `regions` for more than three, `options` are more for `tern up`, and `scale` multiplies the load. `goesBack` says that a restore undoes updates, so that some doubts and letters never end.
// `slowTasks` says that tasks sleep, and must end before anything is read back.

import { MACHINE_SCENARIOS } from "../machines/scenarios.mjs";
import { backlogs, large } from "./backlogs.mjs";
import { backup, lost } from "./backups.mjs";
import { clients } from "./clients.mjs";
import { lobby, taverns } from "./crowds.mjs";
import { abandoned, alone, five, replaced } from "./duties.mjs";
import { pairs } from "./every-pair.mjs";
import { away, detour, gone, zone } from "./pairs.mjs";
import { players, runaway } from "./players.mjs";
import { destroyed, leased, outlived, spared } from "./standbys.mjs";
import { sleepers, snapshot } from "./tasks.mjs";

export const WIDER_SCENARIOS = { clients, backup, lost, players, runaway, backlogs, large, abandoned, alone, replaced, five, zone, away, detour, gone, destroyed, spared, outlived, leased, sleepers, snapshot, lobby, taverns, ...MACHINE_SCENARIOS, pairs };
