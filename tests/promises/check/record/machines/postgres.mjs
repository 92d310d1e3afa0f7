// A PostgreSQL server of the check's own, which it can crash.

import { execFileSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";

/** Debian keeps the server's programs off the path. */
const DEBIAN = "/usr/lib/postgresql";
const NOBODY = 65_534;

export class Postgres {
  #folder = fs.mkdtempSync(`${os.tmpdir()}/tern-check-postgres-`);
  #owner = {};
  #port;

  constructor(/** @type {number} */ port) {
    this.#port = port;
    this.url = `jdbc:postgresql://127.0.0.1:${port}/postgres?user=tern`;
    // The server refuses to run as root.
    if (process.getuid?.() === 0) {
      this.#owner = { uid: NOBODY, gid: NOBODY };
      fs.chownSync(this.#folder, NOBODY, NOBODY);
    }
    this.#run("initdb", "--username=tern", "--auth=trust");
    // Under the fault shim, each node has a loopback address of its own.
    fs.appendFileSync(`${this.#folder}/data/pg_hba.conf`, "host all all 127.0.0.0/8 trust\n");
    this.start();
  }

  #run(/** @type {string} */ program, /** @type {string[]} */ ...words) {
    const path = fs.existsSync(DEBIAN) ? `${DEBIAN}/${fs.readdirSync(DEBIAN).at(-1)}/bin/${program}` : program;
    execFileSync(path, ["-D", `${this.#folder}/data`, ...words], { ...this.#owner, cwd: this.#folder, stdio: "pipe" });
  }

  start() {
    this.#run("pg_ctl", "start", "-l", `${this.#folder}/log`, "-o", `-p ${this.#port} -k ${this.#folder} -N 300`);
  }

  /** Ends every process at once, so that what is only in their memory is lost. */
  crash() {
    this.#run("pg_ctl", "stop", "-m", "immediate");
  }

  destroy() {
    if (fs.existsSync(`${this.#folder}/data/postmaster.pid`)) this.crash();
    fs.rmSync(this.#folder, { recursive: true, force: true });
  }
}
