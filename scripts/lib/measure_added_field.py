"""Counts lost and refused writes of Python statements that were prepared before ALTER TYPE ADD. Argument: a contact point."""
import sys
from types import SimpleNamespace
from cassandra.cluster import Cluster
from cassandra.cqltypes import Int32Type, TupleType, UserType

session = Cluster([sys.argv[1]], protocol_version=4).connect()
session.execute("CREATE KEYSPACE f WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}")
session.execute("CREATE TYPE f.size (width int)")
session.execute("CREATE TABLE f.t (id int PRIMARY KEY, size frozen<size>)")
insert = session.prepare("INSERT INTO f.t (id, size) VALUES (?, ?)")
session.execute("ALTER TYPE f.size ADD height int")
print("equal bytes:", insert.bind((1, (5,))).values == insert.bind((1, (5, 6))).values)
for name, value in (("sets the field", (5, 6)), ("does not know the field", (5,))):
    refused_count = 0
    for row_id in range(200):
        try:
            session.execute(insert, (row_id, value))
        except Exception:
            refused_count += 1
    stored_count = sum(row.size.height is not None for row in session.execute("SELECT size FROM f.t"))
    print(f"application that {name}: {refused_count} of 200 refused, {stored_count} fields stored")

# Marker types that a node could state instead, so that the driver sends or reports the extra field.
for name, marker_type in (("spare field", UserType.make_udt_class("f", "spare", ("width", "spare"), (Int32Type, Int32Type))), ("tuple", TupleType.apply_parameters([Int32Type]))):
    for value in ((5,), SimpleNamespace(width=5), (5, 6)):
        try:
            print(name, value, marker_type.to_binary(value, 4).hex())
        except Exception as error:
            print(name, value, type(error).__name__)
