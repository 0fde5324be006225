"""Prints this machine's cumulative CPU time and node counters as JSON lines, for scripts/scale-report.

Usage: sample_machine.py NODE_DIRECTORY [--until-stopped]
"""

import base64
import json
import os
import re
import shutil
import socket
import ssl
import sys
import time
import urllib.request
from pathlib import Path

INTERVAL_SECONDS = 2
SAMPLES_PER_COUNTER_READ = 3
MAX_SAMPLES_WITHOUT_NODES = 30
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_counters(node_directory: Path) -> dict[str, float]:
    settings = dict(re.findall(r'^(\w+): *"?([^"\n]*)', (node_directory / "rangeview.yaml").read_text(), re.M))
    cluster_directory = node_directory.parent / "cluster"
    login = "admin:" + (cluster_directory / "admin-password").read_text().strip()
    request = urllib.request.Request(
        f"https://{socket.gethostbyname(settings['address'])}:{settings['admin_port']}/v1/node/status",
        headers={"Authorization": "Basic " + base64.b64encode(login.encode()).decode()},
    )
    context = ssl.create_default_context(cafile=cluster_directory / "ca.crt")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    with opener.open(request, timeout=2) as response:
        return json.load(response)["counters"]


def sample_nodes(directory: Path, includes_counters: bool) -> dict[str, dict[str, float]]:
    """Returns each running node's figures by process id."""
    nodes = {}
    for pid_file in sorted(directory.glob("node*/pid")):
        try:
            pid = pid_file.read_text().strip()
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            nodes[pid] = {
                "user_seconds": int(fields[11]) / TICKS_PER_SECOND,
                "system_seconds": int(fields[12]) / TICKS_PER_SECOND,
            }
            if includes_counters:
                nodes[pid].update(read_counters(pid_file.parent))
        except OSError as error:
            print(f"{pid_file.parent}: {error}", file=sys.stderr)
    return nodes


def sample_machine(directory: Path, includes_counters: bool) -> dict[str, object]:
    user, nice, system, _, _, interrupt, soft_interrupt = map(int, Path("/proc/stat").read_text().split()[1:8])
    return {
        "unix_seconds": time.time(),
        "machine": {"busy_seconds": (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND},
        "disk_used_bytes": shutil.disk_usage(directory).used,
        "nodes": sample_nodes(directory, includes_counters),
    }


def main() -> None:
    directory = Path(sys.argv[1])
    sample_count = 0
    empty_sample_count = 0
    while empty_sample_count < MAX_SAMPLES_WITHOUT_NODES and directory.exists():
        sample = sample_machine(directory, sample_count % SAMPLES_PER_COUNTER_READ == 0)
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        if "--until-stopped" not in sys.argv:
            return
        sample_count += 1
        empty_sample_count = 0 if sample["nodes"] else empty_sample_count + 1
        time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
