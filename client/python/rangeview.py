"""Makes the writes of a session of the Python driver take effect in the order of their calls. See docs/drivers.md.

Copy this file into the application, and call `wrap_session` once for each session.
"""

import os
import re
import struct
import threading
import time
from typing import Any, Callable, Dict, List, Optional, Set

from cassandra.cluster import ResponseFuture, Session
from cassandra.query import BatchStatement, BoundStatement
from cassandra.timestamps import MonotonicTimestampGenerator

_ORDER_KEY = "rangeview-order"
_LITERAL_OR_COMMENT = re.compile(r"""'[^']*'|"[^"]*"|\$\$.*?\$\$|(?:--|//)[^\n]*|/\*.*?\*/""", re.DOTALL)
_WRITE = re.compile(r"\s*(INSERT|UPDATE|DELETE|BEGIN|TRUNCATE)\b", re.IGNORECASE)
_BARRIER = re.compile(r"\bIF\b|^\s*TRUNCATE\b", re.IGNORECASE)
_SEVERAL_PARTITIONS = re.compile(r"\b(IN|BATCH)\b", re.IGNORECASE)


def wrap_session(session: Session) -> Session:
    """Changes `session`, and returns it. That also covers `execute_concurrent` and cqlengine."""
    session.add_request_init_listener(_WriteScheduler(session).add_request)
    return session


class _Write:
    def __init__(self, future: ResponseFuture, partition: Optional[bytes], declare_order: Callable[[], None]):
        self.future = future
        self.partition = partition
        self.declare_order = declare_order
        self.predecessor_count = 0
        self.successors: List[_Write] = []


class _WriteScheduler:
    """Timestamps order the plain writes, which are sent at once.

    A barrier, which is a conditional write or a TRUNCATE, waits for the earlier writes to its partition, and the later
    ones wait for it. The partition None overlaps all others. A barrier replaces the writes that it waits for in the
    dictionaries of its partition.
    """

    def __init__(self, session: Session):
        self._session = session
        self._writer_id = os.urandom(8)
        self._lock = threading.Lock()
        self._barriers: Dict[Optional[bytes], Set[_Write]] = {}
        self._plain_writes: Dict[Optional[bytes], Set[_Write]] = {}

    def add_request(self, future: ResponseFuture) -> None:
        """The driver calls this in the application's thread, and then `future.send_request`."""
        if isinstance(future.query, BatchStatement):
            prepared_statements = self._session.cluster._prepared_statements
            texts = [
                getattr(prepared_statements.get(statement), "query_string", "IF") if is_prepared else statement
                for is_prepared, statement, _ in future.message.queries
            ]
            text = "BEGIN BATCH " + "\n".join(texts)
        else:
            text = getattr(future.prepared_statement or future.query, "query_string", "")
        text = _LITERAL_OR_COMMENT.sub(" ", text)
        if not _WRITE.match(text):
            return
        has_one_partition = isinstance(future.query, BoundStatement) and not _SEVERAL_PARTITIONS.search(text)
        partition = future.query.routing_key if has_one_partition else None
        call_seconds = time.monotonic()
        write = _Write(future, partition, lambda: self._declare_order(future.message, call_seconds))
        is_barrier = bool(_BARRIER.search(text))
        future.send_request = lambda: self._submit_write(write, is_barrier)

    def _declare_order(self, message: Any, call_seconds: float) -> None:
        """Another generator may repeat a value, so only the writer's id is declared with it."""
        declaration = self._writer_id
        if message.timestamp and type(self._session.cluster.timestamp_generator) is MonotonicTimestampGenerator:
            declaration += struct.pack(">qq", message.timestamp, int((time.monotonic() - call_seconds) * 1e6))
        message.update_custom_payload({_ORDER_KEY: declaration})

    def _submit_write(self, write: _Write, is_barrier: bool) -> None:
        del write.future.send_request
        with self._lock:
            for writes in [self._barriers, self._plain_writes] if is_barrier else [self._barriers]:
                for partition in list(writes) if write.partition is None else [None, write.partition]:
                    for predecessor in writes.get(partition, ()):
                        predecessor.successors.append(write)
                        write.predecessor_count += 1
                    if is_barrier and write.partition in (None, partition):
                        writes.pop(partition, None)
            (self._barriers if is_barrier else self._plain_writes).setdefault(write.partition, set()).add(write)
            is_ready = write.predecessor_count == 0
        if is_ready:
            self._send_write(write)

    def _send_write(self, write: _Write) -> None:
        """The request timeout includes the wait, so the write may have failed already."""
        if write.future._final_exception is None:
            write.declare_order()
            write.future.send_request()
        write.future.add_callbacks(self._finish_write, self._finish_write, (write,), None, (write,))

    def _finish_write(self, _outcome: Any, write: _Write) -> None:
        ready_writes = []
        with self._lock:
            for writes in self._barriers, self._plain_writes:
                writes.get(write.partition, set()).discard(write)
                if not writes.get(write.partition):
                    writes.pop(write.partition, None)
            while write.successors:
                successor = write.successors.pop()
                successor.predecessor_count -= 1
                if successor.predecessor_count == 0:
                    ready_writes.append(successor)
        for successor in reversed(ready_writes):
            self._session.submit(self._send_write, successor)
