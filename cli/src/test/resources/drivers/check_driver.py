"""Runs the checks that DriverIT names on standard input, through the Python driver with its default settings.

Usage: python3 check_driver.py ADDRESS CLUSTER_DIRECTORY
"""

import contextlib
import datetime
import decimal
import pathlib
import queue
import ssl
import sys
import time

from cassandra import AuthenticationFailed, ConsistencyLevel, DriverException, InvalidRequest, WriteTimeout
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import Cluster, NoHostAvailable
from cassandra.connection import ConnectionException
from cassandra.protocol import SyntaxException
from cassandra.query import UNSET_VALUE, BatchStatement
from rangeview import wrap_session

NODE_COUNT = 3
ROW_COUNT = 25
TIMEOUT_SECONDS = 60
DROP_MARKER = "/* drop the response */"
ADDRESS = sys.argv[1]
CLUSTER_DIRECTORY = pathlib.Path(sys.argv[2])
PASSWORD = (CLUSTER_DIRECTORY / "admin-password").read_text().strip()


def create_cluster(password=PASSWORD, **options):
    context = ssl.create_default_context(cafile=CLUSTER_DIRECTORY / "ca.crt")
    context.check_hostname = False  # Version 3.25 passes no host name to the socket.
    return Cluster([ADDRESS], ssl_context=context, auth_provider=PlainTextAuthProvider("admin", password), **options)


def catch_error(error_type, action):
    try:
        action()
    except error_type as error:
        return error
    raise AssertionError(f"expected {error_type.__name__}")


def retry_until_success(action):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return action()
        except (DriverException, NoHostAvailable):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


@contextlib.contextmanager
def execute_without_response(statement):
    """Yields the future of statement and the connection that dropped its response.

    Each call has its own Cluster, because the driver marks a host as down when the caller closes that connection.
    """
    with create_cluster(connection_class=ResponseDroppingConnection, protocol_version=4) as cluster:
        write = cluster.connect(wait_for_all_pools=True).execute_async(f"{statement} {DROP_MARKER}")
        yield write, ResponseDroppingConnection.dropped_responses.get(timeout=TIMEOUT_SECONDS)


class DriverChecks:
    def __init__(self):
        self.cluster = create_cluster()

    def check_login(self):
        error = catch_error(NoHostAvailable, create_cluster("incorrect").connect)
        assert all(isinstance(cause, AuthenticationFailed) for cause in error.errors.values()), error
        self.session = self.cluster.connect(wait_for_all_pools=True)

    def check_statements(self):
        self.create_schema()
        self.check_metadata()
        self.check_values()
        self.check_conditional_batch()
        catch_error(SyntaxException, lambda: self.session.execute("SELEKT"))
        catch_error(InvalidRequest, lambda: self.session.execute("SELECT * FROM fleet.absent"))
        self.assign = self.session.prepare("UPDATE fleet.trucks SET owner = ? WHERE id = ?")
        self.select = self.session.prepare("SELECT id FROM fleet.trucks_by_owner WHERE owner = ?")
        self.select.fetch_size = 10
        self.select.consistency_level = ConsistencyLevel.SERIAL
        retry_until_success(self.read_view_ids)
        for truck_id in range(1, ROW_COUNT + 1):
            self.session.execute(self.assign, ["ana", truck_id])
        assert self.read_view_ids() == list(range(ROW_COUNT, 0, -1))

    def check_node_down(self):
        self.write_and_read_view(ROW_COUNT + 1, host=None)

    def check_node_restarted(self):
        self.write_and_read_view(ROW_COUNT + 2, host=self.cluster.metadata.get_host(ADDRESS))

    def create_schema(self):
        for statement in [
            "CREATE KEYSPACE fleet WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
            "CREATE TABLE fleet.trucks (id int PRIMARY KEY, owner text, price decimal, seen timestamp, photo blob)",
            """CREATE MATERIALIZED VIEW fleet.trucks_by_owner AS SELECT id, owner FROM fleet.trucks
               WHERE owner IS NOT NULL AND id IS NOT NULL PRIMARY KEY (owner, id) WITH CLUSTERING ORDER BY (id DESC)""",
        ]:
            assert self.session.execute(statement).response_future.is_schema_agreed

    def check_metadata(self):
        metadata = self.cluster.metadata
        assert len(metadata.all_hosts()) == NODE_COUNT
        keyspace = metadata.keyspaces["fleet"]
        assert [column.name for column in keyspace.tables["trucks"].partition_key] == ["id"]
        assert keyspace.views["trucks_by_owner"].clustering_key[0].is_reversed
        assert "CREATE MATERIALIZED VIEW fleet.trucks_by_owner" in keyspace.export_as_string()
        assert len(metadata.get_replicas("fleet", bytes([0, 0, 0, 1]))) == NODE_COUNT

    def check_values(self):
        insert = self.session.prepare("INSERT INTO fleet.trucks (id, price, seen, photo) VALUES (?, ?, ?, ?)")
        seen = datetime.datetime(2030, 5, 6, 7, 8, 9)
        photo = bytes(200_000)
        self.session.execute(insert, [0, decimal.Decimal("12.50"), seen, photo])
        self.session.execute(insert, [0, None, UNSET_VALUE, UNSET_VALUE])
        row = self.session.execute("SELECT price, seen, photo FROM fleet.trucks WHERE id = %s", [0]).one()
        assert row == (None, seen, photo)

    def check_conditional_batch(self):
        self.session.execute("CREATE TABLE fleet.owners (id text PRIMARY KEY, truck_id int)")
        batch = BatchStatement()
        batch.add("INSERT INTO fleet.owners (id, truck_id) VALUES ('bo', 0) IF NOT EXISTS")
        batch.add(self.session.prepare("UPDATE fleet.trucks SET owner = ? WHERE id = 0 IF owner = null"), ["bo"])
        assert self.session.execute(batch).was_applied

        result = self.session.execute(batch)
        assert not result.was_applied
        assert [(row.table, row.owners_id, row.trucks_id, row.trucks_owner) for row in result] == [
            ("owners", "bo", None, None),
            ("trucks", None, 0, "bo"),
        ]

    def read_view_ids(self):
        return [row.id for row in self.session.execute(self.select, ["ana"])]

    def write_and_read_view(self, truck_id, host):
        retry_until_success(lambda: self.session.execute(self.assign, ["ana", truck_id], host=host))
        assert retry_until_success(self.read_view_ids)[0] == truck_id

    def check_resent_write(self):
        """The driver sends a write again when its connection breaks before the response."""
        update = "UPDATE fleet.trucks SET owner = 'first' WHERE id = {}".format
        for statement in [update(-1), f"BEGIN BATCH {update(-1)}; {update(-2)}; APPLY BATCH"]:
            with execute_without_response(statement) as (write, connection):
                assert self.read_owner(-1) == "first"
                self.session.execute(self.assign, ["second", -1])
                connection.defunct(ConnectionException("closed by the test"))
                with contextlib.suppress(WriteTimeout):
                    write.result()
                assert len(write.attempted_hosts) == 2
                assert self.read_owner(-1) == "second", f"a later write was replaced by the resend of {statement}"

        insert = "INSERT INTO fleet.trucks (id, owner) VALUES ({}, 'first') IF NOT EXISTS".format
        for statement in [insert(-3), f"BEGIN BATCH {insert(-4)}; {insert(-5)}; APPLY BATCH"]:
            with execute_without_response(statement) as (write, connection):
                connection.defunct(ConnectionException("closed by the test"))
                with contextlib.suppress(WriteTimeout):
                    assert write.result().one().applied, f"the resend of {statement} reported an existing row"
            assert self.read_owner(-3) == "first"

    def check_wrapper(self):
        connect = Cluster.connect
        Cluster.connect = lambda *arguments, **options: wrap_session(connect(*arguments, **options))

    def check_pipelined_conditions(self):
        """Each row gets a plain write, a condition on it, and a plain write, in all forms and without awaiting any."""
        reassign = self.session.prepare("UPDATE fleet.trucks SET owner = 'second' WHERE id = ? IF owner = 'first'")

        def execute_form(form, statement, values):
            if form == 0:
                return self.session.execute_async(statement, values)
            if form == 1:
                return self.session.execute_async(statement.query_string.replace("?", "%s"), values)
            return self.session.execute_async(BatchStatement().add(statement, values))

        truck_ids = range(1000, 1108)
        conditions, writes = [], []
        for truck_id in truck_ids:
            form = 0 if truck_id < 1054 else truck_id
            writes.append(execute_form(form % 3, self.assign, ["first", truck_id]))
            conditions.append(execute_form(form // 3 % 3, reassign, [truck_id]))
            writes.append(execute_form(form // 9 % 3, self.assign, ["third", truck_id]))

        false_count = sum(not condition.result().one()[0] for condition in conditions)
        assert false_count == 0, f"{false_count} conditions were false"
        for write in writes:
            write.result()
        assert {self.read_owner(truck_id) for truck_id in truck_ids} == {"third"}

    def read_owner(self, truck_id):
        return self.session.execute("SELECT owner FROM fleet.trucks WHERE id = %s", [truck_id]).one().owner


class ResponseDroppingConnection(Cluster.connection_class):
    """Drops the response to the first attempt of a statement that contains DROP_MARKER."""

    dropped_responses = queue.Queue()
    dropped_queries = set()

    def send_msg(self, message, request_id, *arguments, **options):
        query = getattr(message, "query", "")
        if DROP_MARKER in query and query not in self.dropped_queries:
            self.dropped_queries.add(query)
            self.dropped_request_id = request_id
        return super().send_msg(message, request_id, *arguments, **options)

    def process_msg(self, header, body):
        if header.stream == getattr(self, "dropped_request_id", None):
            self.dropped_responses.put(self)
        else:
            super().process_msg(header, body)


def run_checks():
    checks = DriverChecks()
    with checks.cluster:
        for line in sys.stdin:
            getattr(checks, f"check_{line.strip()}")()
            print(f"{line.strip()} passed", flush=True)


if __name__ == "__main__":
    run_checks()
