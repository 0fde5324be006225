"""Measures a local cluster of three distant sites while it is idle, under load, without site1, and while site1 returns.

Each site has a probe, which sends sequential writes and view reads through the Python driver's default policies.
`bench` adds a checked load in site2, and finally sends a fixed --rate from site1.
The exit status is 1 if a target is missed.
"""

import argparse
import collections
import csv
import json
import os
import signal
import socket
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any, Callable

from cassandra.cluster import Cluster, Session
from site_network import SiteNetwork

SITES = ("site1", "site2", "site3")
LOST_SITE = SITES[0]
MAX_WRITE_OVERHEAD_MILLIS = 5
MAX_STALL_MILLIS = 5000
PROBE_PAUSE_SECONDS = 0.02
BENCH_START_SECONDS = 40
# With Nagle's algorithm, a read would wait for the answer to the previous write on its connection.
SOCKET_OPTIONS = [(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)]
SCHEMA = (
    "CREATE KEYSPACE probe WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
    "CREATE TABLE probe.shipments (id int PRIMARY KEY, driver int)",
    "CREATE MATERIALIZED VIEW probe.by_driver AS SELECT * FROM probe.shipments"
    " WHERE driver IS NOT NULL AND id IS NOT NULL PRIMARY KEY (driver, id)",
)
OTHER_STATEMENTS = {
    "base read": "SELECT driver FROM probe.shipments WHERE id = :id",
    "condition": "INSERT INTO probe.shipments (id, driver) VALUES (:id, 0) IF NOT EXISTS",
    "batch": "BEGIN BATCH DELETE FROM probe.shipments WHERE id = :id;"
    " DELETE FROM probe.shipments WHERE id = :other_id; APPLY BATCH",
}


class Samples:
    """The requests of one phase, site and operation. A stall is the time between two successes."""

    def __init__(self) -> None:
        self.latencies_millis: list[float] = []
        self.max_stall_millis = 0.0
        self.errors: list[str] = []


class SiteDrill:
    def __init__(self, options: argparse.Namespace):
        self.options = options
        addresses = [f"{options.address_prefix}.{number}" for number in range(1, options.nodes + 1)]
        self.addresses_by_site = {site: addresses[index :: len(SITES)] for index, site in enumerate(SITES)}
        self.host = self.addresses_by_site[SITES[1]][0]
        self.network = SiteNetwork(self.addresses_by_site, options.round_trip_millis / 1000)
        self.phase = ""
        self.phase_intervals: dict[str, tuple[float, float]] = {}
        self.samples: dict[tuple[str, str, str], Samples] = collections.defaultdict(Samples)
        self.misses: list[str] = []

    def run_command(self, *arguments: object) -> None:
        subprocess.run([self.options.launcher, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    def start_nodes(self, *arguments: object) -> None:
        self.run_command("cluster", "start", "--directory", self.options.directory, *arguments)

    def wait_until_healthy(self) -> None:
        self.run_command("status", "--host", self.host, "--wait-healthy", 300)

    def read_placements(self) -> list[tuple[list[str], str]]:
        with urllib.request.urlopen(f"http://{self.host}:7180/v1/status") as response:
            return [(entry["replicas"], entry["move_target"]) for entry in json.load(response)["ranges"]]

    def create_cluster(self) -> None:
        options = self.options
        self.start_nodes(
            *("--nodes", options.nodes, "--sites", len(SITES), "--address-prefix", options.address_prefix),
            *("--node-down-timeout", "10s", *options.cluster_options),
        )
        if not options.no_preferred_site:
            self.run_command("replication", "--host", self.host, "--preferred-site", LOST_SITE)
        with Cluster([self.host], protocol_version=4) as cluster:
            session = cluster.connect()
            for statement in SCHEMA:
                session.execute(statement)
        self.wait_until_healthy()

    def connect_to_site(self, site: str) -> Session:
        return Cluster(self.addresses_by_site[site][:1], protocol_version=4, sockopts=SOCKET_OPTIONS).connect()

    def start_probe(self, site: str) -> None:
        session = self.connect_to_site(site)
        write = session.prepare("UPDATE probe.shipments SET driver = ? WHERE id = ?")
        read = session.prepare("SELECT id FROM probe.by_driver WHERE driver = ?")
        for operation, send_request in (
            ("write", lambda number: session.execute(write, (number % 97, number % 1000))),
            ("view read", lambda number: session.execute(read, (number % 97,))),
        ):
            threading.Thread(target=self.send_requests, args=(site, operation, send_request), daemon=True).start()

    def send_requests(self, site: str, operation: str, send_request: Callable[[int], Any]) -> None:
        success_seconds = time.monotonic()
        for number in range(sys.maxsize):
            start_seconds = time.monotonic()
            error = None
            try:
                send_request(number)
            except Exception as exception:
                error = repr(exception)
            end_seconds = time.monotonic()
            samples = self.samples[self.phase, site, operation]
            samples.max_stall_millis = max(samples.max_stall_millis, 1000 * (end_seconds - success_seconds))
            if error is None:
                success_seconds = end_seconds
                samples.latencies_millis.append(1000 * (end_seconds - start_seconds))
            else:
                samples.errors.append(error)
            time.sleep(PROBE_PAUSE_SECONDS)

    def run_phase(self, name: str, action: Callable[[], None] = lambda: None) -> None:
        print(f"Phase: {name}", file=sys.stderr, flush=True)
        self.phase = name
        start_seconds = time.time()
        action()
        time.sleep(self.options.phase_seconds)
        self.phase_intervals[name] = (start_seconds, time.time())
        self.phase = ""

    def lose_site(self) -> None:
        self.network.disconnect_site(LOST_SITE)
        if self.options.partition:
            return
        for address in self.addresses_by_site[LOST_SITE]:
            pid_file = self.options.directory / f"node{address.split('.')[-1]}" / "pid"
            os.kill(int(pid_file.read_text()), signal.SIGKILL)

    def restart_site(self) -> None:
        self.network.reconnect_sites()
        self.start_nodes()

    def start_bench(self, site: str, duration_seconds: int) -> "subprocess.Popen[bytes]":
        arguments = (
            *("bench", "--contact-points", self.addresses_by_site[site][0], "--rows", 20000, "--sessions", 1),
            *("--rate", self.options.rate, "--seconds", duration_seconds, "--progress-seconds", 1),
            *("--timeline-file", self.options.directory / f"bench-{site}.csv"),
        )
        with open(self.options.directory / f"bench-{site}.log", "w") as log:
            return subprocess.Popen([self.options.launcher, *map(str, arguments)], stdout=log, stderr=log)

    def read_timeline(self, site: str) -> list[dict[str, str]]:
        with open(self.options.directory / f"bench-{site}.csv") as timeline:
            return list(csv.DictReader(timeline))

    def run_phases(self) -> None:
        for site in SITES:
            self.start_probe(site)
        expected_placements = self.read_placements()
        bench = self.start_bench(SITES[1], BENCH_START_SECONDS + 3 * self.options.phase_seconds)
        try:
            time.sleep(BENCH_START_SECONDS)
            self.run_phase("load")
            self.run_phase("loss", self.lose_site)
            self.check_target(self.read_placements() == expected_placements, "replicas moved during the loss")
            self.run_phase("return", self.restart_site)
            self.check_target(bench.wait() == 0, f"bench failed; see bench-{SITES[1]}.log")
        finally:
            bench.kill()
        self.wait_until_healthy()
        self.check_target(self.read_placements() == expected_placements, "replicas moved after the return")
        self.run_phase("idle")
        for site in SITES:
            self.measure_other_statements(site)

    def measure_preferred_site_load(self) -> None:
        """Sends the whole load from the preferred site. A closed loop would measure only its own queue."""
        if self.options.no_preferred_site or self.options.rate == "max":
            return
        bench = self.start_bench(LOST_SITE, self.options.phase_seconds)
        try:
            self.check_target(bench.wait() == 0, f"bench failed; see bench-{LOST_SITE}.log")
        finally:
            bench.kill()
        rows = [row for row in self.read_timeline(LOST_SITE) if row["phase"] == "measure"]
        median_millis = statistics.median([float(row["write_p50_millis"]) for row in rows] or [float("inf")])
        result = f"bench in {LOST_SITE}: the median write takes {median_millis:.1f} ms"
        print(f"{result}\n")
        self.check_target(median_millis < self.options.round_trip_millis + MAX_WRITE_OVERHEAD_MILLIS, result)

    def measure_other_statements(self, site: str) -> None:
        session = self.connect_to_site(site)
        for operation, text in OTHER_STATEMENTS.items():
            statement = session.prepare(text)
            for number in range(1, 32):
                start_seconds = time.monotonic()
                session.execute(statement, {"id": -number, "other_id": -100 * number})
                self.samples["idle", site, operation].latencies_millis.append(1000 * (time.monotonic() - start_seconds))

    def check_target(self, is_met: bool, description: str) -> None:
        if not is_met:
            self.misses.append(description)

    def report_probes(self) -> None:
        print(f"{'phase':8}{'site':7}{'operation':11}{'median ms':>10}{'longest stall ms':>18}{'failed':>8}")
        for phase in self.phase_intervals:
            for (_, site, operation), samples in sorted(
                item for item in self.samples.copy().items() if item[0][0] == phase
            ):
                if site == LOST_SITE and phase in ("loss", "return"):
                    continue
                median_millis = statistics.median(samples.latencies_millis or [float("inf")])
                stall_millis = samples.max_stall_millis
                print(
                    f"{phase:8}{site:7}{operation:11}{median_millis:10.1f}{stall_millis:18.0f}{len(samples.errors):8}"
                )
                subject = f"{phase}, {site}, {operation}"
                self.check_target(stall_millis <= MAX_STALL_MILLIS, f"{subject}: stalled for {stall_millis:.0f} ms")
                self.check_target(phase == "loss" or not samples.errors, f"{subject}: {samples.errors[:1]}")
                if phase == "idle" and (operation == "view read" or (site, operation) == (LOST_SITE, "write")):
                    overhead_millis = MAX_WRITE_OVERHEAD_MILLIS if operation == "write" else 0
                    self.check_target(
                        median_millis < self.options.round_trip_millis + overhead_millis,
                        f"{subject}: the median is {median_millis:.1f} ms",
                    )

    def report_bench(self) -> None:
        all_rows = self.read_timeline(SITES[1])
        print(f"\n{'phase':8}{'bench writes/s':>15}{'longest write ms':>18}{'failed':>8}")
        for phase, (start_seconds, end_seconds) in self.phase_intervals.items():
            if phase == "idle":
                continue
            rows = [row for row in all_rows if start_seconds < float(row["unix_seconds"]) <= end_seconds]
            if not rows:
                self.misses.append(f"{phase}, bench: it was not running; its initial load may have been too slow")
                continue
            rate = statistics.mean(float(row["writes_per_second"]) for row in rows)
            write_millis = max(float(row["write_max_millis"]) for row in rows)
            failure_count = sum(int(row["error_count"]) for row in rows)
            print(f"{phase:8}{rate:15.0f}{write_millis:18.0f}{failure_count:8}")
            self.check_target(write_millis <= MAX_STALL_MILLIS, f"{phase}, bench: a write took {write_millis:.0f} ms")
            self.check_target(phase == "loss" or not failure_count, f"{phase}, bench: {failure_count} requests failed")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test-sites", description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory, which keeps the data and logs")
    parser.add_argument("--launcher", default=Path(__file__).resolve().parents[2] / "bin/rangeview")
    parser.add_argument("--address-prefix", default="127.0.1")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--round-trip-millis", type=float, default=30)
    parser.add_argument("--rate", default="max", help="writes per second of bench")
    parser.add_argument("--phase-seconds", type=int, default=25)
    parser.add_argument("--partition", action="store_true", help="cut site1 off without killing its nodes")
    parser.add_argument("--no-preferred-site", action="store_true", help="do not prefer site1")
    parser.add_argument(
        "--cluster-option", dest="cluster_options", action="append", default=[], help="for 'cluster start'; repeatable"
    )
    return parser.parse_args()


def run_drill() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse_options()
    options.directory.mkdir(parents=True)
    drill = SiteDrill(options)
    try:
        drill.create_cluster()
        drill.run_phases()
        drill.measure_preferred_site_load()
    finally:
        drill.run_command("cluster", "stop", "--directory", options.directory)
    drill.report_probes()
    drill.report_bench()
    print("".join(f"\nMISSED: {miss}" for miss in drill.misses) or "\nAll targets are met.")
    return 1 if drill.misses else 0


if __name__ == "__main__":
    sys.exit(run_drill())
