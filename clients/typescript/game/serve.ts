import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";

/** The files that may be asked for, the folder that has them, and their media type. */
const FILES: [RegExp, string, string][] = [
  [/^\/\w+\.html$/, "../../game", "text/html"],
  [/^\/\w+\.css$/, "../../game", "text/css"],
  [/^\/(src|game)\/\w+\.js$/, "..", "text/javascript"],
];

/** Serves the game's files, and where the nodes of a local cluster are. The play is not its part. */
export async function serve(dir: string, port: number): Promise<Server & { url: string }> {
  const server = createServer((request, response) => {
    const path = request.url!.split("?")[0]!;
    content(dir, path === "/" ? "/index.html" : path).then(
      ([type, body]) => response.writeHead(200, { "content-type": type }).end(body),
      (failure) => response.writeHead(404, { "content-type": "text/plain" }).end(String(failure)),
    );
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  return Object.assign(server, { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` });
}

async function content(dir: string, path: string): Promise<[type: string, body: string]> {
  if (path === "/regions.json") {
    const cluster: { regions: { name: string; nodes: { http: string }[] }[] } = JSON.parse(
      await readFile(join(dir, "cluster.json"), "utf8"),
    );
    const regions = cluster.regions.map((it) => ({ ...it, nodes: it.nodes.map(({ http }) => http) }));
    return ["application/json", JSON.stringify(regions)];
  }
  const [, folder, type] = FILES.find(([pattern]) => pattern.test(path)) ?? [];
  if (!type) throw new Error(`there is no ${path}`);
  return [type, await readFile(new URL(folder + path, import.meta.url), "utf8")];
}
