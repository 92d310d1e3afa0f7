import { existsSync } from "node:fs";
import { resolve } from "node:path";
import { serve } from "./serve.js";

const [dir = "", port = "8080"] = process.argv.slice(2);
// npm runs scripts in the package's folder, and says in INIT_CWD where the user is.
const folder = resolve(process.env["INIT_CWD"] ?? ".", dir);
if (existsSync(resolve(folder, "cluster.json"))) {
  console.log(`Lanternfall is at ${(await serve(folder, Number(port))).url}. Ctrl-C ends it.`);
} else {
  console.error(`Start a cluster with: ./tern up --dir D --allow-origin http://127.0.0.1:${port}`);
  console.error("Then run: npm run game -- D [PORT]");
  process.exitCode = 2;
}
