"""Counts duplicated and refused writes of the Python driver without timestamps. Arguments: a contact point, and the pid of another node to kill."""
import itertools, multiprocessing, os, signal, sys, time, uuid
from cassandra.cluster import Cluster, ExecutionProfile, EXEC_PROFILE_DEFAULT
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.connection import ConnectionException
from cassandra.policies import FallthroughRetryPolicy, RetryPolicy, RoundRobinPolicy


class SilentConnection(Cluster.connection_class):
    is_silent = False

    def process_msg(self, header, body):
        if not self.is_silent:
            super().process_msg(header, body)


def open_session(policy):
    profiles = {EXEC_PROFILE_DEFAULT: ExecutionProfile(RoundRobinPolicy(), retry_policy=policy, request_timeout=60)}
    session = Cluster([sys.argv[1]], protocol_version=4, execution_profiles=profiles, connection_class=SilentConnection).connect()
    session.use_client_timestamp = False
    session.execute("CREATE KEYSPACE IF NOT EXISTS k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}")
    session.execute("CREATE TABLE IF NOT EXISTS k.t (p uuid, c timeuuid, v int, PRIMARY KEY (p, c))")
    return session, session.prepare("INSERT INTO k.t (p, c, v) VALUES (?, now(), ?)"), uuid.uuid4()


def count_rows(session, key):
    return session.execute("SELECT count(*) FROM k.t WHERE p = %s", [key]).one()[0]


def run_without_fault(name, policy, values, concurrency):
    session, insert, key = open_session(policy)
    start = time.time()
    results = execute_concurrent_with_args(session, insert, [(key, value) for value in values], concurrency=concurrency, raise_on_first_error=False)
    rate = len(values) / (time.time() - start)
    print(f"{name}: {sum(not result.success for result in results)} of {len(values)} failed, {rate:.0f}/s")
    session.cluster.shutdown()


def run_with_broken_connection(name, values):
    session, insert, key = open_session(RetryPolicy())
    connection = session._pools[session.execute(insert, (key, -1)).response_future.coordinator_host]._connection
    connection.is_silent = True
    futures = [session.execute_async(insert, (key, value)) for value in values]
    time.sleep(1)
    connection.defunct(ConnectionException("closed by the script"))
    failure_count = 0
    for future in futures:
        try:
            future.result()
        except Exception:
            failure_count += 1
    print(f"{name}: {count_rows(session, key) - 1} rows from {len(values)} writes, {failure_count} failed")
    session.cluster.shutdown()


def run_with_killed_node(pid):
    def write_rows(name, policy, is_distinct, concurrency):
        session, insert, key = open_session(policy)
        barrier.wait()
        deadline = time.time() + 8
        values = itertools.takewhile(lambda _: time.time() < deadline, itertools.count(0, int(is_distinct)))
        results = execute_concurrent_with_args(session, insert, ((key, value) for value in values), concurrency=concurrency, raise_on_first_error=False)
        failure_count = sum(not result.success for result in results)
        stored = [row.v for row in session.execute("SELECT v FROM k.t WHERE p = %s", [key])]
        duplicate_count = len(stored) - len(set(stored)) if is_distinct else max(0, len(stored) - len(results))
        print(f"killed node, {name}: {len(results)} writes, {failure_count} failed, {duplicate_count} duplicated")

    cases = [("default policy, distinct", RetryPolicy(), True, 64), ("no retries, identical", FallthroughRetryPolicy(), False, 1)]
    barrier = multiprocessing.Barrier(len(cases) + 1)
    processes = [multiprocessing.Process(target=write_rows, args=case) for case in cases]
    for process in processes:
        process.start()
    barrier.wait()
    time.sleep(3)
    os.kill(pid, signal.SIGKILL)
    for process in processes:
        process.join()


if len(sys.argv) > 2:
    run_with_killed_node(int(sys.argv[2]))
else:
    run_with_broken_connection("broken connection, distinct", range(300))
    run_without_fault("no retries, identical", FallthroughRetryPolicy(), [0] * 300, 1)
    run_without_fault("no retries, distinct", FallthroughRetryPolicy(), range(5000), 32)
