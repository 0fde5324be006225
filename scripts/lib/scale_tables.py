"""Formats the tables of where a scale test's time goes: one row for each measured rate, and one for each job or fault."""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from statistics import median

from lib.scale_samples import Events, Series, Timeline, interpolate_value

FINISHED_SHARE = 0.99
THREAD_GROUP_COUNT = 4
CPU_STATES = ("busy_seconds", "steal_seconds", "iowait_seconds", "idle_seconds")

Values = dict[str, float]


@dataclass(frozen=True)
class PhaseKind:
    """A machine has finished when progress_field has made 99% of its increase. bytes_field is its least disk traffic."""

    name: str
    start_event: str
    end_event: str
    progress_field: str
    bytes_field: str


PHASE_KINDS = (
    PhaseKind("Load", "load starts", "load ends", "applied_entries_total", "stored_bytes"),
    PhaseKind("Loss and restore", "unhealthy", "healthy", "restored_bytes_total", "restored_bytes_total"),
    PhaseKind("Build", "build starts", "build ends", "copied_view_rows_total", "copied_view_bytes_total"),
    PhaseKind("Repair", "repair starts", "repair ends", "maintenance_charged_bytes_total", "scanned_bytes"),
    PhaseKind("Stop and return", "stop", "healthy", "", ""),
)


def compute_increases(series: Series, start_seconds: float, end_seconds: float) -> dict[str, Values]:
    """Returns the increase of each field on each machine."""
    increases: dict[str, Values] = defaultdict(lambda: defaultdict(float))
    for (machine, _, field), points in series.items():
        increases[machine][field] += interpolate_value(points, end_seconds) - interpolate_value(points, start_seconds)
        if field == "stored_bytes":
            increases[machine]["scanned_bytes"] = interpolate_value(points, start_seconds)
    return increases


def sum_values(all_values: Iterable[Values]) -> Values:
    totals: Values = defaultdict(float)
    for values in all_values:
        for field, value in values.items():
            totals[field] += value
    return totals


def format_cpu_shares(values: Values) -> str:
    """Returns the percentages of the nodes, of other processes and interrupts, of steal time, of disk waits, and idle."""
    node_seconds = values["user_seconds"] + values["system_seconds"]
    seconds = [node_seconds, values["busy_seconds"] - node_seconds, *(values[state] for state in CPU_STATES[1:])]
    return ", ".join(f"{100 * part / (sum(seconds) or 1):.0f}" for part in seconds)


def format_threads(values: Values, machine_seconds: float) -> str:
    """Returns the cores on which the busiest threads of a machine ran, and for which they waited."""
    names = sorted(
        (field[8:] for field in values if field.startswith("running:")), key=lambda name: -values[f"running:{name}"]
    )
    return "; ".join(
        f"{name} {values[f'running:{name}'] / machine_seconds:.2f}/{values[f'waiting:{name}'] / machine_seconds:.2f}"
        for name in names[:THREAD_GROUP_COUNT]
    )


def format_row(*cells: object) -> str:
    return "| " + " | ".join(map(str, cells)) + " |"


def format_header(*names: str) -> str:
    return format_row(*names) + "\n" + format_row(*["---"] * len(names))


def format_request_table(measurements: list[tuple[dict, float, float]], series: Series) -> str:
    """Takes each measurement of a client's report with its start and end."""
    lines = [
        format_header(
            *("Offered writes/s", "Acknowledged", "Write p50, p99, ms", "Read p99", "Lag p99", "Failed requests"),
            *("Nodes, other, stolen, disk, idle, %", "Nodes' µs a write", "Messages a write", "Cores running/waiting"),
        )
    ]
    for measurement, start_seconds, end_seconds in measurements:
        statistics = measurement["statistics"]
        increases = compute_increases(series, start_seconds, end_seconds)
        totals = sum_values(increases.values())
        write_count = max(1, statistics["writes_per_second"] * (end_seconds - start_seconds))
        offered_rate = measurement["target_writes_per_second"]
        lines.append(
            format_row(
                "Closed loop" if offered_rate is None else f"{offered_rate:,}",
                f"{statistics['writes_per_second']:,.0f}",
                f"{statistics['write_latency']['p50_millis']:.0f}, {statistics['write_latency']['p99_millis']:,.0f}",
                f"{statistics['read_latency']['p99_millis']:,.0f}",
                f"{statistics['view_lag']['p99_millis']:,.0f}",
                f"{statistics['error_count']:,}",
                format_cpu_shares(totals),
                f"{1e6 * (totals['user_seconds'] + totals['system_seconds']) / write_count:,.0f}",
                f"{totals['sent_messages_total'] / write_count:.1f}",
                format_threads(totals, len(increases) * max(1, end_seconds - start_seconds)),
            )
        )
    return "\n".join(lines)


def list_phases(events: Events) -> list[tuple[float, float, PhaseKind]]:
    phases = []
    for kind in PHASE_KINDS:
        start_seconds = None
        for seconds, text in events:
            if text == kind.start_event and start_seconds is None:
                start_seconds = seconds
            elif text == kind.end_event and start_seconds is not None:
                phases.append((start_seconds, seconds, kind))
                start_seconds = None
    return sorted(phases, key=lambda phase: phase[0])


def find_finish_times(series: Series, field: str, start_seconds: float, end_seconds: float) -> list[tuple[int, str]]:
    """Returns the ascending (seconds after the start, machine) pairs of the machines on which field has increased."""
    progress = {key: points for key, points in series.items() if key[2] == field}
    # The last sample of a phase follows its end.
    totals = compute_increases(progress, start_seconds, end_seconds + 2)
    finish_times: dict[str, int] = {}
    for offset in range(math.ceil(end_seconds - start_seconds) + 3):
        for machine, values in compute_increases(progress, start_seconds, start_seconds + offset).items():
            if values[field] >= FINISHED_SHARE * totals[machine][field] > 0:
                finish_times.setdefault(machine, min(offset, round(end_seconds - start_seconds)))
    return sorted((offset, machine) for machine, offset in finish_times.items())


def describe_last_machine(machine: str, increases: dict[str, Values], field: str) -> str:
    median_work = median(values[field] for values in increases.values() if values[field] > 0)
    return f"{machine}: {increases[machine][field] / median_work:.1f}; {format_cpu_shares(increases[machine])}"


def format_phase_table(events: Events, series: Series, rows: Timeline, disk_bytes_per_second: float | None) -> str:
    """A phase's limit is the time in which the median disk moves the bytes of the median machine that takes part."""
    lines = [
        format_header(
            *(
                "Phase",
                "Took, s",
                "Limit, s",
                "Half, 90%, last machine, s",
                "Up to 90%: nodes, other, stolen, disk, idle, %",
            ),
            *("Cores running/waiting", "Last machine: times the median's work; its CPU shares", "Failed requests"),
        )
    ]
    for start_seconds, end_seconds, kind in list_phases(events):
        finish_times = find_finish_times(series, kind.progress_field, start_seconds, end_seconds)
        quantiles = [
            finish_times[math.ceil(share * len(finish_times)) - 1][0] for share in (0.5, 0.9, 1) if finish_times
        ]
        busy_seconds = max(1, quantiles[1] if quantiles else end_seconds - start_seconds)
        totals = sum_values(compute_increases(series, start_seconds, start_seconds + busy_seconds).values())
        increases = compute_increases(series, start_seconds, end_seconds + 2)
        byte_counts = [values[kind.bytes_field] for values in increases.values() if values[kind.bytes_field] > 0]
        failed_count = sum(
            int(row["error_count"]) for row in rows if start_seconds < float(row["unix_seconds"]) <= end_seconds
        )
        lines.append(
            format_row(
                kind.name,
                f"{end_seconds - start_seconds:.0f}",
                f"{median(byte_counts) / disk_bytes_per_second:.1f}" if byte_counts and disk_bytes_per_second else "",
                ", ".join(map(str, quantiles)),
                format_cpu_shares(totals),
                format_threads(totals, len(increases) * busy_seconds),
                describe_last_machine(finish_times[-1][1], increases, kind.progress_field) if finish_times else "",
                f"{failed_count:,}",
            )
        )
    return "\n".join(lines)
