"""Builds the checkout's TypeScript client outside it, and runs a script with it."""
from kit import *


def build_client(jar):
    folder = TMP + "/ts"
    shutil.copytree("clients/typescript/src", folder + "/src")
    for it in ("package.json", "package-lock.json", "tsconfig.json"):
        shutil.copy("clients/typescript/" + it, folder)
    with open(folder + "/actors.ts", "w") as file:
        file.write(tern("types", "--app", jar).stdout)
    for command in (["npm", "ci", "--no-audit", "--silent"], ["npx", "tsc"]):
        subprocess.run(command, cwd=folder, check=True)


def start_client(c, script):
    nodes = ["http://" + it["http"].split("//")[-1] for it in c.nodes()]
    with open(TMP + "/ts/run.mjs", "w") as file:
        file.write('import {Tern, follow} from "./dist/src/index.js"; import WebSocket from "ws"; import {Match} from "./dist/actors.js";\n'
                   "const nodes = %s;\n%s" % (json.dumps(nodes), script))
    return subprocess.Popen(["node", "run.mjs"], cwd=TMP + "/ts", stdout=subprocess.PIPE, text=True)
