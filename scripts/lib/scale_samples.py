"""Reads the timelines, events and samples in the output directories of scripts/scale-test."""

import bisect
import csv
import itertools
import json
import math
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from statistics import median

from lib.sample_machine import GAUGES
from lib.svg_plot import Points

SPEED_TEST_BYTES = 200 * 256 * 1024

Timeline = list[dict[str, str]]
Events = list[tuple[float, str]]
Series = dict[tuple[str, str, str], Points]


def read_timelines(directory: Path, name: str) -> list[Timeline]:
    return [list(csv.DictReader(path.open())) for path in sorted(directory.glob(f"*/{name}.csv"))]


def read_events(directory: Path) -> Events:
    lines = [line for path in directory.glob("*/events.log") for line in path.read_text().splitlines()]
    events = sorted((float(line.partition(" ")[0]), line.partition(" ")[2]) for line in lines)
    # A step that runs on several machines at once is one event.
    return [next(group) for _, group in itertools.groupby(events, lambda event: event[1])]


def read_samples(directory: Path) -> Iterator[tuple[str, dict]]:
    for path in directory.glob("*/samples.jsonl"):
        for line in path.read_text().splitlines():
            yield path.parent.name, json.loads(line)


def read_data_sizes(directory: Path) -> list[Points]:
    """Returns the (time, bytes) pairs of each machine's node directory."""
    sizes = defaultdict(list)
    for machine, sample in read_samples(directory):
        sizes[machine].append((sample["unix_seconds"], sample["disk_used_bytes"]))
    return [sorted(points) for points in sizes.values()]


def read_series(directory: Path) -> Series:
    """Returns the (time, value) pairs of each cumulative figure, by (machine, process, field)."""
    series = defaultdict(list)
    for machine, sample in read_samples(directory):
        machine_values = {**sample["machine"], "stored_bytes": sample["disk_used_bytes"]}
        for process, values in [("machine", machine_values), *sample["nodes"].items()]:
            for field, value in values.items():
                if field not in GAUGES:
                    series[machine, process, field].append((sample["unix_seconds"], value))
    return {key: sorted(points) for key, points in series.items()}


def read_disk_speed(directory: Path) -> float | None:
    """Returns the bytes a second of the median server in the step measure-speed, or None without that step."""
    paths = [path for path in directory.glob("*/speed.txt") if path.with_name("samples.jsonl").exists()]
    millis = [int(path.read_text().split()[-1]) for path in paths]
    return 1000 * SPEED_TEST_BYTES / max(1, median(millis)) if millis else None


def interpolate_value(points: Points, seconds: float) -> float:
    if seconds < points[0][0]:
        return 0
    if seconds >= points[-1][0]:
        return points[-1][1]
    index = bisect.bisect(points, (seconds, math.inf))
    (left_seconds, left), (right_seconds, right) = points[index - 1 : index + 1]
    return left + (right - left) * (seconds - left_seconds) / (right_seconds - left_seconds)
