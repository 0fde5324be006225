"""Moves one driver's shipments to another, and prints the second driver's list. See README.md."""

import sys
from pathlib import Path

from cassandra import ConsistencyLevel
from cassandra.cluster import Cluster, Session

# An application has its own copy of rangeview.py.
sys.path.append(str(Path(__file__).resolve().parent.parent / "client" / "python"))
from rangeview import wrap_session


def move_shipments(session: Session, old_driver: str, new_driver: str) -> None:
    select = session.prepare("SELECT id, depot FROM shipments_by_driver WHERE driver = ?")
    reassign = session.prepare("UPDATE shipments SET driver = ? WHERE id = ? IF driver = ?")

    # A plain view read may be seconds old. The condition skips a shipment that has moved meanwhile.
    for shipment in session.execute(select, [old_driver]):
        is_moved = session.execute(reassign, [new_driver, shipment.id, old_driver]).was_applied
        print(f"shipment {shipment.id} {'moved' if is_moved else 'skipped'}")

    # A SERIAL view read includes every acknowledged write.
    serial_select = select.bind([new_driver])
    serial_select.consistency_level = ConsistencyLevel.SERIAL
    for shipment in session.execute(serial_select):
        print(f"{new_driver}: shipment {shipment.id} from {shipment.depot}")


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit("usage: dispatcher.py OLD_DRIVER NEW_DRIVER [ADDRESS]")
    with Cluster(sys.argv[3:] or ["127.0.0.1"], protocol_version=4) as cluster:
        move_shipments(wrap_session(cluster.connect("dispatch")), sys.argv[1], sys.argv[2])
