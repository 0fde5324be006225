# One RPC layer

## Problem

Coordinator requests, backup tasks, status rounds and digests each had their own call ids and framing, and three had their own relay.

## Options

| Option | Assessment |
| --- | --- |
| One class with ids, timeouts and retries for all | Not built. A coordinator sends several attempts under one id and needs their late answers, to know that a write was not applied. A backup task is polled, and answered many times |
| **A stateless `RpcEndpoint`, and `RpcChannel` for calls with one answer** | Framing and relaying exist once, and so do plain timeouts. The coordinator's bytes did not change |

`CommandForwarder` does not use it: its answer is the replicated state, not a message.

## Encoding the bodies

A review proposed Protocol Buffers for control messages and checkpoints, and expected less code. The trial converted four messages with `protoc` and `protobuf-java` 4.36.2:
`LoadReport`, `DiskUsage`, `DigestQuery` and `DigestRequest`. It kept their records, because the protocols switch over sealed records, and those have methods and nullness annotations.

| | By hand | Protocol Buffers |
| --- | --- | --- |
| Source lines of the four codecs | 40 | 68: 22 of schema, and 46 that copy to and from the records. 3,265 more are generated |
| `LoadReport` | 7 bytes, 28 to 48 ns | 8 bytes, 36 to 82 ns |
| `DiskUsage` with two hot ranges | 30 bytes, 58 to 117 ns | 35 bytes, 347 to 611 ns |
| `DigestRequest` with 16 queries and 16 ranges | 158 bytes, 550 to 1,000 ns | 188 bytes, 1,500 to 2,400 ns |
| Dependencies | None | A jar of 1.8 MB, and a native compiler in the build |

The times are CPU time to encode and decode one message, in four alternating rounds of a million, after one to warm up, on a busy machine. They matter for none of these messages.

**The bodies stay as they are.**

- The code would grow. All `writeTo` and `readFrom` methods together have about 2,000 lines, including those of rows and frames, which would remain.
- Using the generated classes without records would save about half of a codec's lines, by the count above. That was not built: it replaces the exhaustive switches and the nullness checks.
- Checkpoints of formats 1 to 4 must still open, and their parts share codecs with the change log. A new encoding would add a reader and remove none.
- Field numbers would let a message grow without a new feature version. That is the real loss. `RecordedVersionTest` finds an accidental change instead, and the messages that change most often are JSON.
