"""Loads rows as cqlsh's COPY FROM does: unlogged batches of 20, thousands in flight. Any error ends it, as nothing is retried."""

import sys

from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile
from cassandra.policies import FallthroughRetryPolicy
from cassandra.query import BatchStatement, BatchType

BATCH_SIZE = 20

host, row_count = sys.argv[1], int(sys.argv[2])
profile = ExecutionProfile(retry_policy=FallthroughRetryPolicy(), request_timeout=60)
with Cluster([host], execution_profiles={EXEC_PROFILE_DEFAULT: profile}) as cluster:
    session = cluster.connect()
    insert = session.prepare("INSERT INTO freight.parcels (id, driver) VALUES (?, ?)")
    batches = []
    for first_id in range(0, row_count, BATCH_SIZE):
        batch = BatchStatement(batch_type=BatchType.UNLOGGED)
        for parcel_id in range(first_id, first_id + BATCH_SIZE):
            batch.add(insert, (parcel_id, parcel_id % 50))
        batches.append(batch)
    for future in [session.execute_async(batch) for batch in batches]:
        future.result()
