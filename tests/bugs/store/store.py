"""A local cluster of the sample, a load on its SingleLog actors, and a check of what that load was told."""
import collections, contextlib, http.client, json, os, random, shutil, subprocess, tempfile, threading, time, traceback

CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.monotonic()


def now():
    return time.monotonic() - T0


def say(*words):
    print("%6.1f" % now(), *words, flush=True)


class Cluster:
    def __init__(self, folder):
        self.dir = folder
        self.ports = {}

    def tern(self, command, *args, check=True, timeout=240):
        done = subprocess.run(["./tern", command, "--dir", self.dir, *map(str, args)], capture_output=True, text=True, timeout=timeout)
        if check and done.returncode:
            raise RuntimeError(f"tern {command} {args}: {done.stdout[-1500:]}{done.stderr[-1500:]}")
        self.ports = {name: int(node["http"].rsplit(":", 1)[1]) for name, node in self.nodes().items()}
        return done.stdout + done.stderr

    def fault(self, *args, **more):
        said = self.tern("fault", *args, **more)
        say("fault", *args)
        return said

    def start(self, node):
        """Returns once the node answers, ready or not."""
        starter = subprocess.Popen(["./tern", "fault", "--dir", self.dir, "start", node], stdout=subprocess.DEVNULL)
        until = now() + 90
        while self.call(node, "SingleLog/probe/entries")["status"] == "broken" and now() < until:
            time.sleep(0.3)
        try:
            starter.wait(5)
        except subprocess.TimeoutExpired:
            starter.kill()
        assert self.call(node, "SingleLog/probe/entries")["status"] != "broken"
        say("started", node)

    def fill(self, node, through):
        """Makes a node's disk full, and writes until its log has to grow."""
        self.fault("full-disk", node)
        for i in range(200):
            if self.call(through, f"SingleLog/large{i}/append", os.urandom(300_000).hex())["status"] != "confirmed":
                if self.confirms(through, 2) is None:
                    return
        raise RuntimeError("no write failed")

    def nodes(self):
        with open(os.path.join(self.dir, "cluster.json")) as file:
            return {n["name"]: n for r in json.load(file)["regions"] for n in r["nodes"]}

    def request(self, node, verb, path, body=None, headers={}):
        link = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=4)
        try:
            link.request(verb, path, body, headers)
            return json.loads(link.getresponse().read())
        except (OSError, http.client.HTTPException, ValueError) as failure:
            return {"status": "broken", "reason": repr(failure)}
        finally:
            link.close()

    def call(self, node, path, *args, key=None):
        return self.request(node, "POST", "/v1/actors/" + path, json.dumps(args), {"Idempotency-Key": key} if key else {})

    def confirms(self, node, within, actor="probe"):
        """The seconds until an update through the node is confirmed, or None. With no actor, each try is of a new name."""
        start = now()
        while now() < start + within:
            answer = self.call(node, f"SingleLog/{actor or os.urandom(6).hex()}/append", "x")
            if answer["status"] == "confirmed":
                say(f"{node} confirms {actor or 'a new name'} after {now() - start:.1f} s")
                return now() - start
            time.sleep(0.1)
        say(f"{node} did not confirm {actor or 'a new name'} in {within} s:", answer)
        return None


class Load:
    """Appends to and reads some lists through any node. `finish` returns what was wrong in the answers."""

    def __init__(self, cluster, actors=12, threads=6, moves=0.0, gap=0.03):
        self.cluster, self.record, self.over = cluster, [], False
        self.actors = [f"load{i}" for i in range(actors)]
        self.threads = [threading.Thread(target=self.work, args=(t, moves, gap), daemon=True) for t in range(threads)]
        for thread in self.threads:
            thread.start()

    def work(self, thread, moves, gap):
        count, again = 0, None
        while not self.over:
            count += 1
            actor, entry = again or (random.choice(self.actors), f"{thread}.{count}" if random.random() < 0.6 else None)
            query = "?move=here" if random.random() < moves else ""
            start = now()
            with contextlib.suppress(KeyError):
                node = random.choice(list(self.cluster.ports))
                if entry:
                    answer = self.cluster.call(node, f"SingleLog/{actor}/append{query}", entry, key=entry)
                else:
                    answer = self.cluster.call(node, f"SingleLog/{actor}/entries{query}")
                self.record.append((actor, entry, start, now(), answer))
                again = (actor, entry) if entry and random.random() < (0.15 if answer["status"] == "confirmed" else 0.6) else None
            time.sleep(gap)

    def finish(self, node):
        self.over = True
        for thread in self.threads:
            thread.join()
        problems, until = [], now() + 40
        for actor in self.actors:
            while (last := self.cluster.call(node, f"SingleLog/{actor}/entries"))["status"] != "confirmed" and now() < until:
                time.sleep(0.3)
            if last["status"] != "confirmed":
                problems.append(f"{actor} does not answer: {last}")
                continue
            final, calls = last["result"], [c for c in self.record if c[0] == actor]
            allowed = {c[1] for c in calls if c[4]["status"] in ("confirmed", "in_doubt", "broken")}
            if len(set(final)) < len(final) or set(final) - allowed:
                problems.append(f"{actor} has an entry twice, or a refused one")
            events = []
            for _, entry, start, end, answer in calls:
                if answer["status"] == "confirmed":
                    size = answer["result"] if entry else len(answer["result"])
                    if answer["version"] != size or (final[size - 1:size] != [entry] if entry else final[:size] != answer["result"]):
                        problems.append(f"{actor}: the answer at {end:.2f} is not of the final list")
                    events += [(start, 0, size, entry), (end, 1, size, entry)]
            highest, tries = 0, collections.Counter(c[1] for c in calls)
            for at, ended, size, entry in sorted(events, key=lambda e: e[:3]):
                if ended:
                    highest = max(highest, size)
                elif (size < highest and not entry) or (entry and tries[entry] == 1 and size <= highest):
                    problems.append(f"{actor}: a call at {at:.2f} got {size} after {highest}")
        say("answers:", dict(collections.Counter(c[4]["status"] for c in self.record)))
        return problems


def run(test, *options):
    """Exits with 1 if test(cluster) returns problems, with 0 if it returns none, and with 2 if it fails."""
    folder = tempfile.mkdtemp(prefix="tern-")
    cluster, code = Cluster(os.path.join(folder, "cluster")), 2
    try:
        cluster.tern("up", "--base-port", os.environ.get("BASE_PORT", 18000), "--loops", 1, "--heap-mib", 384, *options)
        say("up:", *cluster.ports)
        problems = test(cluster) or []
        for problem in problems[:20]:
            say("BUG:", problem)
        code = 1 if problems else 0
    except Exception:
        traceback.print_exc()
    finally:
        with contextlib.suppress(Exception):
            cluster.tern("fault", "kill", *cluster.nodes(), check=False)
            cluster.tern("down")
        if not os.environ.get("KEEP"):
            shutil.rmtree(folder, ignore_errors=True)
    say(["the system behaved", "the bug showed", "could not tell"][code])
    os._exit(code)
