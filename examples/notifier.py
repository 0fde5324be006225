"""Prints a notification whenever the status of a delivery changes. See README.md."""

import json
import sys
import time
from pathlib import Path

from cassandra import OperationTimedOut, RequestExecutionException
from cassandra.cluster import Cluster, NoHostAvailable, Session
from cassandra.concurrent import execute_concurrent_with_args

POLL_INTERVAL_SECONDS = 0.1


def save_cursors(cursor_file: Path, cursors: list[str]) -> None:
    temporary_file = cursor_file.with_name(cursor_file.name + ".tmp")
    temporary_file.write_text(json.dumps(cursors))
    temporary_file.replace(cursor_file)


def follow_changes(session: Session, cursor_file: Path) -> None:
    select = session.prepare("SELECT status FROM changes(dispatch.deliveries) WHERE cursor = ?")
    if cursor_file.exists():
        cursors = json.loads(cursor_file.read_text())
    else:
        cursors = [start.cursor for start in session.execute(select, ["earliest"])]

    while True:
        time.sleep(POLL_INTERVAL_SECONDS)
        try:
            pages = execute_concurrent_with_args(session, select, [[cursor] for cursor in cursors])
        except (NoHostAvailable, OperationTimedOut, RequestExecutionException):
            continue  # Reading a cursor again returns the same changes.
        for range_index, (_, changes) in enumerate(pages):
            for change in changes:
                if change.operation in ("insert", "update") and change.new_status != change.old_status:
                    print(f"delivery {change.key_id}: {change.old_status} -> {change.new_status}", flush=True)
                cursors[range_index] = change.cursor
        # A crash before this line repeats notifications, and loses none.
        save_cursors(cursor_file, cursors)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit("usage: notifier.py CURSOR_FILE [ADDRESS]")
    with Cluster(sys.argv[2:] or ["127.0.0.1"], protocol_version=4) as cluster:
        follow_changes(cluster.connect(), Path(sys.argv[1]))
