"""A temporary local cluster with the table of UniformWorkload.java, for the scripts that measure restores."""

import argparse
import base64
import json
import os
import shutil
import ssl
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from typing import Any

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
TLS_SETTING = "require_credentials=true"
POLL_SECONDS = 0.1
TIMEOUT_SECONDS = 900
WARM_UP_SECONDS = 30

# A node looks for ranges that need a store of their own every 10 s.
SETTLING_SECONDS = 12


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--rows", type=int, default=1_000_000, help="rows of the base table")
    parser.add_argument("--partition-rows", type=int, default=1, help="rows of each base partition")
    parser.add_argument("--payload-bytes", type=int, default=6400, help="size of the blob in each row")
    parser.add_argument("--views", type=int, choices=range(3), default=0, help="views of that table")
    parser.add_argument("--full-views", action="store_true", help="the views have the blob too")
    parser.add_argument(
        "--hot-percent", type=int, default=0, help="share of the loaded rows in one partition of each view"
    )
    parser.add_argument("--flushes", type=int, default=1, help="forced flushes during the load")
    parser.add_argument("--ranges", type=int, default=4, help="a power of two")
    parser.add_argument("--rate", type=int, default=0, help="uniform updates/s during the restores")
    parser.add_argument(
        "--eviction-seconds", type=float, help="interval at which the stores' files are evicted from the page cache"
    )
    parser.add_argument("--directory", default="/var/tmp", help="parent of the cluster's directory")
    parser.add_argument("--address-prefix", default="127.0.10", help="of the nodes")
    parser.add_argument("cluster_options", nargs="*", help="after --, more arguments of `rangeview cluster start`")
    return parser


def wait_until(condition: Callable[[], bool]) -> None:
    """A node that does not answer yet counts as false."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(POLL_SECONDS)
    raise TimeoutError(f"a condition was still false after {TIMEOUT_SECONDS} s")


def read_io_counter(process_directory: Path, name: str) -> int:
    return int(dict(line.split(": ") for line in (process_directory / "io").read_text().splitlines())[name])


def read_cpu_seconds(process_directory: Path) -> float:
    fields = (process_directory / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_thread_name(thread_directory: Path) -> str:
    try:
        return (thread_directory / "comm").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def find_jdk() -> str:
    """Returns the JDK that the launcher uses."""
    script = 'project_directory=$1; source "$1/scripts/lib/toolchain.sh"; find_jdk'
    return subprocess.check_output(["bash", "-c", script, "bash", PROJECT_DIRECTORY], text=True).strip()


class Cluster:
    def __init__(self, directory: Path, node_count: int, arguments: argparse.Namespace) -> None:
        self.directory = directory
        self.node_numbers = range(1, node_count + 1)
        self.arguments = arguments
        self.tls_context: ssl.SSLContext | None = None
        self.connections: dict[int, HTTPConnection] = {}

    def create_command(self, *words: object) -> list[str]:
        return [str(word) for word in (PROJECT_DIRECTORY / "bin/rangeview", *words)]

    def run_command(self, *words: object) -> None:
        result = subprocess.run(self.create_command(*words), capture_output=True, text=True)
        if result.returncode:
            raise RuntimeError(f"{words} has exit code {result.returncode}: {result.stderr}")

    def run_cluster_command(self, *words: object) -> None:
        self.run_command("cluster", *words, "--directory", self.directory)

    def run_job(self, *words: object) -> dict[str, Any]:
        self.run_command(*words, "--json", "--cluster-directory", self.directory)
        return self.call_api(1, "jobs")[-1]

    def create_client_command(self, mode: str, *numbers: int) -> list[str]:
        distribution = os.environ.get("RANGEVIEW_DISTRIBUTION", PROJECT_DIRECTORY / "cli/target/builds/current")
        java = [f"{find_jdk()}/bin/java", "-XX:+UseZGC", "-Xmx2g", "-cp", f"{distribution}/rangeview.jar"]
        java += ["--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"]
        java += [f"-Dpartition.rows={self.arguments.partition_rows}", f"-Dfull.views={self.arguments.full_views}"]
        java += [f"-Dcluster.directory={self.directory}/cluster"] if self.tls_context else []
        source = str(PROJECT_DIRECTORY / "scripts/lib/UniformWorkload.java")
        return [*java, source, f"{self.arguments.address_prefix}.1", mode, *map(str, (self.arguments.rows, *numbers))]

    def load_rows(self) -> None:
        arguments = self.arguments
        numbers = (arguments.payload_bytes, arguments.views, arguments.ranges, arguments.hot_percent, arguments.flushes)
        command = self.create_client_command("load", *numbers)
        start_time = time.monotonic()
        with subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
            assert client.stdin and client.stdout
            for _ in client.stdout:
                for number in self.node_numbers:
                    self.call_api(number, "faults/flush", b"{}")
                client.stdin.write(b"\n")
        if client.returncode:
            raise RuntimeError(f"the load has exit code {client.returncode}")
        print(f"load: {arguments.rows} rows in {time.monotonic() - start_time:.0f} s")
        if arguments.eviction_seconds:
            threading.Thread(target=self.evict_files_periodically, daemon=True).start()

    @contextmanager
    def run_updates(self) -> Iterator[None]:
        """The body starts once the client is warm. The client then prints the failures and the latency during the body."""
        if not self.arguments.rate:
            yield
            return
        with subprocess.Popen(
            self.create_client_command("update", self.arguments.rate), bufsize=0, stdin=subprocess.PIPE
        ) as client:
            assert client.stdin
            time.sleep(WARM_UP_SECONDS)
            client.stdin.write(b"\n")
            yield

    def evict_files_periodically(self) -> None:
        """Models a node whose data is far larger than its memory: no page stays cached for longer than the interval."""
        while True:
            for directory, _, names in os.walk(self.directory):
                for name in (name for name in names if name.endswith((".blob", ".sst"))):
                    with suppress(FileNotFoundError), Path(directory, name).open("rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            time.sleep(self.arguments.eviction_seconds)

    def kill_node(self, node_number: int) -> None:
        self.run_cluster_command("stop", "--node", node_number, "--kill")

    def delete_data(self, node_number: int) -> None:
        shutil.rmtree(self.directory / f"node{node_number}/data")

    def start_node(self, node_number: int) -> subprocess.Popen[bytes]:
        """The returned process ends once the node serves."""
        command = self.create_command("cluster", "start", "--node", node_number, "--directory", self.directory)
        return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def enable_tls(self) -> None:
        self.run_cluster_command("stop")
        self.start_nodes("--set", TLS_SETTING)

    def start_nodes(self, *options: object) -> None:
        self.run_cluster_command("start", *options)
        if TLS_SETTING in options:
            self.tls_context = ssl.create_default_context(cafile=self.directory / "cluster/ca.crt")

    def call_api(self, node_number: int, path: str, body: bytes | None = None) -> Any:
        return json.loads(self.send_request(node_number, f"/v1/{path}", body) or "null")

    def sum_metric(self, name: str) -> float:
        lines = [
            line for number in self.node_numbers for line in self.send_request(number, "/metrics").decode().splitlines()
        ]
        return sum(float(line.split()[1]) for line in lines if line.startswith(f"{name} "))

    def send_request(self, node_number: int, path: str, body: bytes | None = None) -> bytes:
        headers = {"Content-Type": "application/json"}
        if self.tls_context:
            password = (self.directory / "cluster/admin-password").read_bytes().strip()
            headers["Authorization"] = "Basic " + base64.b64encode(b"admin:" + password).decode()
        # A TLS handshake for each poll would add to the measured CPU time.
        connection = self.connections.pop(node_number, None) or self.create_connection(node_number)
        connection.request("POST" if body else "GET", path, body, headers)
        response = connection.getresponse()
        content = response.read()
        if response.status >= 300:
            raise OSError(f"{path} has status {response.status}: {content!r}")
        if path == "/v1/node/status":
            self.connections[node_number] = connection
        return content

    def create_connection(self, node_number: int) -> HTTPConnection:
        address = f"{self.arguments.address_prefix}.{node_number}:7180"
        return HTTPSConnection(address, context=self.tls_context) if self.tls_context else HTTPConnection(address)

    def get_counter(self, node_number: int, name: str) -> int:
        return self.call_api(node_number, "node/status")["counters"].get(name, 0)

    def check_drift(self) -> None:
        self.run_job("repair", "--dry-run")
        print("check: no drift")

    def list_process_directories(self) -> list[Path]:
        return [
            Path("/proc", (self.directory / f"node{number}/pid").read_text().strip()) for number in self.node_numbers
        ]

    def list_thread_directories(self, name_part: str) -> list[Path]:
        threads = [thread for process in self.list_process_directories() for thread in process.glob("task/*")]
        return [thread for thread in threads if name_part in read_thread_name(thread)]

    def measure_cpu_seconds(self) -> float:
        return sum(map(read_cpu_seconds, self.list_process_directories()))

    def measure_compiler_seconds(self) -> float:
        return sum(map(read_cpu_seconds, self.list_thread_directories("Compiler")))

    def measure_disk_read_bytes(self) -> int:
        return sum(read_io_counter(process, "read_bytes") for process in self.list_process_directories())

    def count_foreground_reads(self) -> int:
        return sum(read_io_counter(thread, "syscr") for thread in self.list_thread_directories("foreground"))

    def wait_until_settled(self) -> None:
        """Returns once all nodes together have used under half a core for SETTLING_SECONDS."""
        idle_seconds = 0
        while idle_seconds < SETTLING_SECONDS:
            cpu_seconds = self.measure_cpu_seconds()
            time.sleep(1)
            idle_seconds = idle_seconds + 1 if self.measure_cpu_seconds() - cpu_seconds < 0.5 else 0


@contextmanager
def start_cluster(node_count: int, arguments: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="rangeview-restore-", dir=arguments.directory) as directory:
        cluster = Cluster(Path(directory, "cluster").absolute(), node_count, arguments)
        options = ["--nodes", node_count, "--ranges", arguments.ranges, "--address-prefix", arguments.address_prefix]
        options += ["--fault-injection", "--jvm-option=-XX:-UseDynamicNumberOfCompilerThreads"]
        try:
            cluster.start_nodes(*options, *arguments.cluster_options)
            yield cluster
        finally:
            cluster.run_cluster_command("stop", "--kill")
