// Signs tokens for a secured cluster, as a game's login service would.

import crypto from "node:crypto";
import fs from "node:fs";

export class Tokens {
  #made = new Map();

  constructor(keyFile) {
    this.jwk = JSON.parse(fs.readFileSync(keyFile, "utf8"));
  }

  sign(sub, roles, seconds) {
    const parts = [{ kid: this.jwk.kid, alg: "RS256" }, { sub, aud: "tern", roles, exp: Math.floor(Date.now() / 1000) + seconds }];
    const signed = parts.map((it) => Buffer.from(JSON.stringify(it)).toString("base64url")).join(".");
    return `${signed}.${crypto.sign("sha256", Buffer.from(signed), { key: this.jwk, format: "jwk" }).toString("base64url")}`;
  }

  /** A player's token, or with no name that of the game's own service. */
  of(player) {
    if (!this.#made.has(player)) this.#made.set(player, player ? this.sign(player, [], 3600) : this.sign("game", ["service"], 3600));
    return this.#made.get(player);
  }
}
