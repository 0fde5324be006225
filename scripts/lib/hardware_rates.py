"""Measures the disk, page cache and loopback rates from which scripts/measure-main-job's limits are counted."""

import mmap
import os
import socket
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import quantiles

BLOCK_BYTES = 1 << 20
DISK_STREAM_COUNT = 8
LATENCY_SAMPLE_COUNT = 1000


def write_file(path: Path, block_count: int) -> int:
    buffer = mmap.mmap(-1, BLOCK_BYTES)  # O_DIRECT requires page alignment.
    buffer.write(os.urandom(BLOCK_BYTES))
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT), "wb", buffering=0) as file:
        byte_count = sum(file.write(buffer) for _ in range(block_count))
        os.fsync(file)
    return byte_count


def read_file(path: Path, flags: int) -> int:
    buffer = mmap.mmap(-1, BLOCK_BYTES)
    with open(os.open(path, os.O_RDONLY | flags), "rb", buffering=0) as file:
        return sum(file.readinto(buffer) or 0 for _ in range(0, path.stat().st_size, BLOCK_BYTES))


def connect_sockets(address: str) -> tuple[socket.socket, socket.socket]:
    with socket.create_server((address, 0)) as listener:
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def transfer_message(sender: socket.socket, receiver: socket.socket, buffer: bytearray) -> int:
    sender.sendall(buffer)
    return receiver.recv_into(buffer, len(buffer), socket.MSG_WAITALL)


def transfer_blocks(address: str, block_count: int) -> int:
    sender, receiver = connect_sockets(address)
    buffer = bytearray(BLOCK_BYTES // 32)  # Fits the socket buffers, so that one thread can drive both ends.
    return sum(transfer_message(sender, receiver, buffer) for _ in range(32 * block_count))


def measure_throughput(tasks: list[partial[int]], cpus: set[int]) -> str:
    with ProcessPoolExecutor(len(tasks), initializer=partial(os.sched_setaffinity, 0, cpus)) as executor:
        executor.submit(int).result()
        start_time = time.monotonic()
        byte_count = sum(future.result() for future in [executor.submit(task) for task in tasks])
        return f"{byte_count / 1e6 / (time.monotonic() - start_time):.0f} MB/s"


def measure_latency(operation: Callable[[], object]) -> str:
    durations_micros = []
    for _ in range(LATENCY_SAMPLE_COUNT):
        start_time = time.monotonic()
        operation()
        durations_micros.append(1e6 * (time.monotonic() - start_time))
    percentiles = quantiles(durations_micros, n=100)
    return f"p50 {percentiles[49]:.0f} p99 {percentiles[98]:.0f} us"


def measure_hardware(directory: Path, address: str, cpus: set[int], block_count: int) -> dict[str, str]:
    """Each stream transfers block_count MiB. The cache and loopback rates use one stream for each of cpus."""
    paths = [directory / f"rate{index}" for index in range(DISK_STREAM_COUNT)]
    rates = {
        "write": measure_throughput([partial(write_file, path, block_count) for path in paths], cpus),
        "overwrite": measure_throughput([partial(write_file, path, block_count) for path in paths], cpus),
        "read": measure_throughput([partial(read_file, path, os.O_DIRECT) for path in paths], cpus),
    }
    measure_throughput([partial(read_file, path, 0) for path in paths], cpus)
    rates["cached read"] = measure_throughput([partial(read_file, paths[cpu % len(paths)], 0) for cpu in cpus], cpus)
    rates["loopback"] = measure_throughput([partial(transfer_blocks, address, block_count) for _ in cpus], cpus)
    with open(os.open(paths[0], os.O_WRONLY | os.O_DSYNC), "wb", buffering=0) as file:
        rates["4 KiB sync"] = measure_latency(partial(file.write, bytes(4096)))
    rates["message"] = measure_latency(partial(transfer_message, *connect_sockets(address), bytearray(300)))
    for path in paths:
        path.unlink()
    return rates
