"""A PostgreSQL primary with a synchronous standby, on the two ports after the cluster's hundred."""
import glob
import os
import shutil
import signal
import subprocess
from studio import BASE, until

AS_POSTGRES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"] if os.getuid() == 0 else []


def command(tool, *args):
    folder = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
    return [*AS_POSTGRES, f"{folder}/{tool}", *map(str, args)]


def output_of(tool, *args, check=True):
    return subprocess.run(command(tool, *args), cwd="/", capture_output=True, text=True, timeout=120, check=check).stdout.strip()


class Server:
    def __init__(self, cluster, folder, port, env=None):
        self.port = port
        serve = command("postgres", "-D", folder, "-p", port, "-h", "127.0.0.1", "-k", "")
        self.process = subprocess.Popen(serve, stderr=open(folder + ".log", "w"), cwd="/", env=env)
        cluster.endings.append(self.kill)
        until(lambda: self.sql("select 1", check=False) == "1")

    def sql(self, text, check=True):
        return output_of("psql", "-h", "127.0.0.1", "-p", self.port, "-U", "postgres", "-Atc", text, check=check)

    def set(self, name, value):
        self.sql(f"alter system set {name} = '{value}'")
        self.sql("select pg_reload_conf()")

    def signal(self, number):
        """To the server and its children. It is stopped first, so that it starts no more."""
        pid = self.process.pid
        os.kill(pid, signal.SIGSTOP)
        children = subprocess.run(["pgrep", "-P", str(pid)], capture_output=True, text=True).stdout.split()
        for it in [*map(int, children), pid]:
            try:
                os.kill(it, number)
            except ProcessLookupError:
                pass

    def kill(self):
        if self.process.poll() is None:
            self.signal(signal.SIGKILL)
            self.process.wait()


def pair(cluster, primary_env=None):
    """Returns the primary, the standby, and a URL that names both."""
    folder = cluster.tmp + "/postgres"
    os.chmod(cluster.tmp, 0o755)
    os.makedirs(folder)
    if AS_POSTGRES:
        shutil.chown(folder, "postgres")
    output_of("initdb", "-N", "-A", "trust", "-U", "postgres", folder + "/primary")
    with open(folder + "/primary/postgresql.conf", "a") as file:
        file.write("shared_memory_type = mmap\ndynamic_shared_memory_type = mmap\n")
    primary = Server(cluster, folder + "/primary", BASE + 100, primary_env)
    output_of("pg_basebackup", "-h", "127.0.0.1", "-p", primary.port, "-U", "postgres", "-R", "-N", "-c", "fast", "-D", folder + "/standby")
    standby = Server(cluster, folder + "/standby", BASE + 101)
    primary.set("synchronous_standby_names", "*")
    until(lambda: primary.sql("select sync_state from pg_stat_replication") == "sync")
    return primary, standby, f"jdbc:postgresql://127.0.0.1:{primary.port},127.0.0.1:{standby.port}/postgres?user=postgres"
