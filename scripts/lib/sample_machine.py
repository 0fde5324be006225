"""Prints this machine's cumulative CPU times and its nodes' metrics as JSON lines, for scripts/scale-report.

Usage: sample_machine.py NODE_DIRECTORY [--until-stopped]
"""

import base64
import contextlib
import json
import os
import re
import socket
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

INTERVAL_SECONDS = 2
MAX_SAMPLES_WITHOUT_NODES = 30
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
GAUGES = (
    "base_replicas_leading",
    "cql_requests_in_flight",
    "heap_used_bytes",
    "unapplied_entries",
    "view_lag_bound_seconds",
)
METRIC_PATTERN = re.compile(r"^rangeview_(\w+)({.*})? (\S+)$", re.M)


def read_metrics(node_directory: Path) -> dict[str, float]:
    """Returns the counters without labels, and the highest value of each of GAUGES."""
    settings = dict(re.findall(r'^(\w+): *"?([^"\n]*)', (node_directory / "rangeview.yaml").read_text(), re.M))
    cluster_directory = node_directory.parent / "cluster"
    login = "admin:" + (cluster_directory / "admin-password").read_text().strip()
    request = urllib.request.Request(
        f"https://{socket.gethostbyname(settings['address'])}:{settings['admin_port']}/metrics",
        headers={"Authorization": "Basic " + base64.b64encode(login.encode()).decode()},
    )
    context = ssl.create_default_context(cafile=cluster_directory / "ca.crt")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    with opener.open(request, timeout=2) as response:
        text = response.read().decode()
    metrics: dict[str, float] = {}
    for name, labels, value in METRIC_PATTERN.findall(text):
        if name in GAUGES or (name.endswith(("_total", "_sum", "_count")) and not labels):
            metrics[name] = max(metrics.get(name, 0), round(float(value), 3))
    return metrics


def read_thread_times(pid: str) -> dict[str, float]:
    """Returns for how long the live threads have run and have waited for a CPU, summed by name without its number."""
    seconds: dict[str, float] = defaultdict(float)
    for task_directory in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
            name = re.sub(r"[-#\d]*$", "", (task_directory / "comm").read_text().strip())
            running_nanos, waiting_nanos, _ = map(int, (task_directory / "schedstat").read_text().split())
            seconds[f"running:{name}"] += running_nanos / 1e9
            seconds[f"waiting:{name}"] += waiting_nanos / 1e9
    return {key: round(value, 2) for key, value in seconds.items() if value >= 0.1}


def sample_nodes(directory: Path) -> dict[str, dict[str, float]]:
    """Returns each running node's figures by process id."""
    nodes = {}
    for pid_file in sorted(directory.glob("node*/pid")):
        try:
            pid = pid_file.read_text().strip()
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            io_counters = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
            nodes[pid] = {
                "user_seconds": int(fields[11]) / TICKS_PER_SECOND,
                "system_seconds": int(fields[12]) / TICKS_PER_SECOND,
                "disk_read_bytes": int(io_counters["read_bytes"]),
                "disk_write_bytes": int(io_counters["write_bytes"]),
            }
            nodes[pid].update(read_thread_times(pid))
            nodes[pid].update(read_metrics(pid_file.parent))
        except OSError as error:
            print(f"{pid_file.parent}: {error}", file=sys.stderr)
    return nodes


def measure_data_bytes(directory: Path) -> int:
    # du exits with 1 if a node deletes a file during the walk, and still prints the total.
    result = subprocess.run(["du", "--summarize", "--block-size=1", directory], capture_output=True, check=False)
    return int(result.stdout.split()[0])


def sample_machine(directory: Path) -> dict[str, object]:
    user, nice, system, idle, iowait, interrupt, soft_interrupt, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    return {
        "unix_seconds": time.time(),
        "machine": {
            "busy_seconds": (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND,
            "steal_seconds": steal / TICKS_PER_SECOND,
            "iowait_seconds": iowait / TICKS_PER_SECOND,
            "idle_seconds": idle / TICKS_PER_SECOND,
        },
        "disk_used_bytes": measure_data_bytes(directory),
        "nodes": sample_nodes(directory),
    }


def main() -> None:
    directory = Path(sys.argv[1])
    empty_sample_count = 0
    while empty_sample_count < MAX_SAMPLES_WITHOUT_NODES and directory.exists():
        sample = sample_machine(directory)
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        if "--until-stopped" not in sys.argv:
            return
        empty_sample_count = 0 if sample["nodes"] else empty_sample_count + 1
        time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
