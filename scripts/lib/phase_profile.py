"""Samples a local cluster and its machine, and formats the use of their time in an interval."""

import os
import re
import subprocess
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from statistics import fmean

from lib.restore_cluster import Cluster
from lib.sample_machine import METRIC_PATTERN, read_thread_times

Values = dict[str, float]
Samples = list[tuple[float, Values]]

MACHINE = 0
SAMPLE_INTERVAL_SECONDS = 0.5
CPU_STATES = ("user", "user", "kernel", "idle", "iowait", "kernel", "kernel", "steal")
THREAD_PATTERNS = {
    "loop": "shard",
    "apply": "foreground",
    "background": "background",
    "log": "raft-log",
    "flush": "rocksdb|base-|view-",
    "gc": "G1|GC|VM Thread",
    "jit": "Compiler",
}
KERNEL_PATTERNS = {
    "network": re.compile(r"tcp_|sock_|net_rx|epoll"),
    "file": re.compile(r"ext4|xfs|btrfs|blk_|filemap|fsync|writeback|jbd2"),
}


def read_cpu_ticks(cpus: set[int]) -> Values:
    ticks: Values = defaultdict(float)
    for cpu, fields in re.findall(r"^cpu(\d+) (.*)", Path("/proc/stat").read_text(), re.M):
        if int(cpu) in cpus:
            for state, field in zip(CPU_STATES, fields.split()):
                ticks[state] += int(field)
    return ticks


def format_shares(values: Values) -> str:
    return " ".join(f"{name} {100 * value / (sum(values.values()) or 1):.0f}" for name, value in values.items())


class Profiler:
    """Keeps cumulative values by node number, and those of the machine under MACHINE. Times are time.monotonic()."""

    def __init__(self, cluster: Cluster, cpus: set[int]) -> None:
        self.cluster = cluster
        self.cpus = cpus
        self.samples: dict[int, Samples] = defaultdict(list)
        self.kernel_samples: list[tuple[float, str]] = []
        self.stop_event = threading.Event()
        self.perf_file = cluster.directory / "perf.data"
        command = ["perf", "record", "-q", "-e", "cpu-clock:k", "-F", "19", "-g", "--kernel-callchains", "-N"]
        command += ["-k", "CLOCK_MONOTONIC", "-C", ",".join(map(str, cpus)), "-o", str(self.perf_file)]
        self.perf = subprocess.Popen(command)
        threading.Thread(target=self.sample_periodically, daemon=True).start()

    def sample_periodically(self) -> None:
        with ThreadPoolExecutor(8) as executor:
            while not self.stop_event.wait(SAMPLE_INTERVAL_SECONDS):
                self.samples[MACHINE].append((time.monotonic(), self.read_machine_values()))
                list(executor.map(self.sample_node, self.cluster.node_numbers))

    def read_machine_values(self) -> Values:
        device = self.cluster.directory.stat().st_dev
        disk = list(map(int, Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()))
        return {
            **read_cpu_ticks(self.cpus),
            **{f"client_{state}": ticks for state, ticks in read_cpu_ticks(os.sched_getaffinity(0)).items()},
            "read_bytes": 512 * disk[2],
            "write_bytes": 512 * disk[6],
            "disk_busy_seconds": disk[9] / 1000,
            "loopback_bytes": int(Path("/sys/class/net/lo/statistics/tx_bytes").read_text()),
        }

    def sample_node(self, number: int) -> None:
        with suppress(OSError, HTTPException):  # The node is down.
            pid = (self.cluster.directory / f"node{number}/pid").read_text().strip()
            values: Values = defaultdict(float, read_cpu_ticks(os.sched_getaffinity(int(pid))))
            for key, seconds in read_thread_times(pid).items():
                group = next((name for name, pattern in THREAD_PATTERNS.items() if re.search(pattern, key)), "other")
                values[f"{key.partition(':')[0]}:{group}"] += seconds
            for name, _, value in METRIC_PATTERN.findall(self.cluster.send_request(number, "/metrics").decode()):
                if not name.endswith("_bucket"):
                    values[name] += float(value)
            views = self.cluster.call_api(number, "node/status")["views"]
            values["complete_views"] = sum(view["finished_task_count"] == view["task_count"] for view in views)
            values["received_bytes"] = values["restored_bytes_total"] + values["copied_view_bytes_total"]
            self.samples[number].append((time.monotonic(), values))

    def stop_sampling(self) -> None:
        self.stop_event.set()
        self.perf.terminate()
        self.perf.wait()
        command = ["perf", "script", "-F", "pid,time,ip,sym", "--no-inline", "-i", str(self.perf_file)]
        for stack in subprocess.run(command, capture_output=True, text=True).stdout.split("\n\n"):
            header = re.match(r"\s*(\d+)\s+([\d.]+):", stack)
            kind = next((name for name, pattern in KERNEL_PATTERNS.items() if pattern.search(stack)), "other")
            if header and (header[1] != "0" or kind != "other"):  # Process 0 is the idle task.
                self.kernel_samples.append((float(header[2]), kind))

    def list_samples(self, number: int, start_time: float, end_time: float) -> Samples:
        """Includes the last sample before start_time and the first after end_time."""
        samples = self.samples[number]
        first_index = max(0, sum(sample_time <= start_time for sample_time, _ in samples) - 1)
        return samples[first_index : sum(sample_time < end_time for sample_time, _ in samples) + 1]

    def compute_rates(self, number: int, start_time: float, end_time: float) -> Values:
        """Returns the increase of each value per second."""
        samples = self.list_samples(number, start_time, end_time)
        (first_time, first), (last_time, last) = samples[0], samples[-1]
        seconds = last_time - first_time or 1
        return defaultdict(float, {name: (value - first.get(name, 0)) / seconds for name, value in last.items()})

    def list_node_numbers(self, end_time: float) -> list[int]:
        return [number for number in self.cluster.node_numbers if self.samples[number][-1][0] >= end_time]

    def find_finish_times(self, name: str, share: float, start_time: float, end_time: float) -> list[tuple[float, int]]:
        """Returns the ascending (time, node number) pairs at which the value had that share of a positive increase."""
        finish_times = []
        for number in self.list_node_numbers(end_time):
            samples = self.list_samples(number, start_time, end_time)
            first, last = samples[0][1][name], samples[-1][1][name]
            if last > first:
                finish_time = next(when for when, values in samples if values[name] - first >= share * (last - first))
                finish_times.append((finish_time, number))
        return sorted(finish_times)

    def format_node(self, number: int, start_time: float, end_time: float) -> str:
        rates = self.compute_rates(number, start_time, end_time)
        values = self.list_samples(number, start_time, end_time)[-1][1]
        sync_millis = 1000 * rates["log_sync_duration_seconds_sum"] / (rates["log_sync_duration_seconds_count"] or 1)
        return (
            f"n{number} {end_time - start_time:.1f}s: {values['base_replicas']:.0f} replicas,"
            f" {values['disk_used_bytes'] / 1e9:.1f} GB; {format_shares({name: rates[name] for name in CPU_STATES})};"
            f" cores: loop {rates['running:loop']:.2f} background {rates['running:background']:.2f}"
            f" jit {rates['running:jit']:.2f}; sync {sync_millis:.1f} ms;"
            f" /s: scanned {rates['scanned_base_rows_total']:.0f} copied {rates['copied_view_rows_total']:.0f}"
            f" received {rates['received_bytes'] / 1e6:.0f} MB"
        )

    def format_interval(self, start_time: float, end_time: float) -> str:
        machine = self.compute_rates(MACHINE, start_time, end_time)
        numbers = self.list_node_numbers(end_time)
        node_rates = [self.compute_rates(number, start_time, end_time) for number in numbers]
        total: Values = defaultdict(float, {name: sum(rates[name] for rates in node_rates) for name in node_rates[0]})
        kinds = Counter(kind for when, kind in self.kernel_samples if start_time <= when <= end_time)
        threads = " ".join(
            f"{name} {total[f'running:{name}']:.1f}/{total[f'waiting:{name}']:.1f}"
            for name in [*THREAD_PATTERNS, "other"]
        )
        sync_seconds = total["log_sync_duration_seconds_sum"]
        flush_limit = sum(
            fmean(
                values["flush_limit_bytes_per_second"] for _, values in self.list_samples(number, start_time, end_time)
            )
            for number in numbers
        )
        client_idle_cores = (machine["client_idle"] + machine["client_iowait"]) / os.sysconf("SC_CLK_TCK")
        return (
            f" CPU %: {format_shares({name: machine[name] for name in CPU_STATES})};"
            f" kernel %: {format_shares(dict(sorted(kinds.items())))}; idle client cores {client_idle_cores:.1f}\n"
            f" running/runnable threads: {threads}\n"
            f" MB/s: read {machine['read_bytes'] / 1e6:.0f} write {machine['write_bytes'] / 1e6:.0f}"
            f" loopback {machine['loopback_bytes'] / 1e6:.0f}; disk busy {machine['disk_busy_seconds']:.0%};"
            f" in sync {sync_seconds / len(numbers):.0%},"
            f" {1000 * sync_seconds / (total['log_sync_duration_seconds_count'] or 1):.1f} ms each;"
            f" gc pause {total['gc_pause_seconds_total'] / len(numbers):.1%};"
            f" flush limit {flush_limit / 1e6:.0f} MB/s;"
            f" /s: messages {total['sent_messages_total']:.0f} refusals {total['refused_requests_total']:.0f}"
        )
