#!/usr/bin/env python3
"""At a limit a node refuses or waits (docs/security.md).

200 connections send updates of 900 KB to as many multi-instance actors, on a heap of 256 MiB. With CONTROL=1 they have 1 KB.
"""
import json
import os
import sys
import time

sys.dont_write_bytecode = True
from kit import CONTROL, Cluster, build_app, each, files_with, run  # noqa: E402

NOTE = """package game;
import dev.tern.api.*;
@Actor(Instances.MULTI)
public class Note {
  private String text = "";
  @Update public void put(String next) { text = next; }
}"""


def main():
    cluster = Cluster("c", 2, 1, "--app", build_app("a", {"Note": NOTE}), heap_mib=256)
    bodies = [json.dumps([os.urandom(500 if CONTROL else 450_000).hex()]) for _ in range(2)]
    end = time.time() + 20

    def flood(key):
        while time.time() < end:
            for body in bodies:
                cluster.http("virginia", "POST", f"/v1/actors/Note/{key}/put", body)

    each(flood, range(200), 200)
    return files_with(cluster.dir, b"The node ends on an OutOfMemoryError")


run(main)
