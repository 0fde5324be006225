# Native protocol version 5, and tracing

## Problem

`cassandra-stress` and applications that pin version 5 could not connect, nor could those with Snappy. A slow statement could not be traced.

## Segments

The codec is the drivers' library. Frames are still admitted by their headers, after their segment is verified. An incomplete segment cannot be refused, because its stream ids are
unknown, so those bytes have a limit for each node, beyond which the connection is closed. Every result still states its columns, so `METADATA_CHANGED` is never needed.

Two guesses were wrong. The Java driver sets the compression flag on frames inside compressed segments, where it must be ignored. And snappy-java refuses to read the length
of a block from its first bytes alone.

## The Python driver

Version 3.25 drops the bytes of an incomplete segment header. Through a proxy that sends the first three bytes of each response separately, it connects with version 4,
and fails with a CRC mismatch with version 5. It is also slower: 2,000 sequential reads took 1.0 and 1.1 ms each with version 4, and 1.4 to 1.9 ms with version 5, on a busy machine.

| Option | Default settings | `protocol_version=5` |
| --- | --- | --- |
| Offer version 5 to all, as Cassandra does | Gets both faults | Works |
| Refuse it to the Python driver | Unchanged | Cannot connect |
| **Refuse it only while that driver negotiates** | Unchanged | Works, unless another driver on the same address has just negotiated |

A negotiating driver has just tried version 0x41. `VersionProbes` counts those attempts for each address.

## Traces

| Storage | Assessment |
| --- | --- |
| Not built: replicated tables, as in Cassandra | Each trace adds writes, also under the overload that it should explain, and enters backups |
| **The coordinator's memory, with its node id in the trace id** | One call to read it from another node. A restart loses it |

The recorder is a scoped value, which each call to a range captures. An untraced request pays one check, and no message changes. So a trace shows each attempt's round trip, but not the
stages inside a replica. Traced reads took 1.1 and 1.2 ms in the run above.

## Size estimates

Tokens are uniform, so the span of a range's first 256 partitions gives their number, with a standard error of about 6%. Counters in apply would be exact, but would cost every write.
