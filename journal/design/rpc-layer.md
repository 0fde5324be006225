# One RPC layer

## Problem

Coordinator requests, backup tasks, status rounds and digests each had their own call ids and framing, and three had their own relay.

## Options

| Option | Assessment |
| --- | --- |
| One class with ids, timeouts and retries for all | Not built. A coordinator sends several attempts under one id and needs their late answers, to know that a write was not applied. A backup task is polled, and answered many times |
| **A stateless `RpcEndpoint`, and `RpcChannel` for calls with one answer** | Framing and relaying exist once, and so do plain timeouts. The coordinator's bytes did not change |

A second review found that other exchanges still matched their replies themselves.

| Exchange | Before | Now |
| --- | --- | --- |
| Role lease | The grant repeated the holder's incarnation and end time | A call, whose callback knows when it was sent |
| Revocation and staleness barriers | A barrier id, and a list of the running barriers | Calls |
| Clock rounds and time confirmations | A round id, a query id and a map of send times | Calls. A repeated query has its own send time, so its sample is narrower |
| Health pings | The reply repeated the send time | Calls |
| Metadata commands | A message of the channel | A notification. **The batch id, the resends and the timeout remain:** the id is in the log entry, and a leader can fail between committing and responding, so only the replicated state has the outcome |
| Chain checks | A report at an index, answered by another | Unchanged. Any report at that index counts, whoever asked |

The loop cannot cancel a timer, and a node that confirms its time for each request makes a call for each. So the calls of a channel share one timer.

## Encoding the bodies

A review proposed Protocol Buffers for control messages and checkpoints, and expected less code.

### First trial: generated classes

It converted four messages with `protoc` and `protobuf-java` 4.36.2:
`LoadReport`, `DiskUsage`, `DigestQuery` and `DigestRequest`. It kept their records, because the protocols switch over sealed records, and those have methods and nullness annotations.

| | By hand | Protocol Buffers |
| --- | --- | --- |
| Source lines of the four codecs | 40 | 68: 22 of schema, and 46 that copy to and from the records. 3,265 more are generated |
| `LoadReport` | 7 bytes, 28 to 48 ns | 8 bytes, 36 to 82 ns |
| `DiskUsage` with two hot ranges | 30 bytes, 58 to 117 ns | 35 bytes, 347 to 611 ns |
| `DigestRequest` with 16 queries and 16 ranges | 158 bytes, 550 to 1,000 ns | 188 bytes, 1,500 to 2,400 ns |
| Dependencies | None | A jar of 1.8 MB, and a native compiler in the build |

The times are CPU time to encode and decode one message, in four alternating rounds of a million, after one to warm up, on a busy machine. They matter for none of these messages.

It was rejected for its line count. That was the wrong criterion: the aim was a field that can be added in a rolling upgrade, and no codec to write for each message.

### Chosen: records mapped in one place

| Option | Assessment |
| --- | --- |
| Generated classes without records | Not built. It loses the exhaustive switches and the nullness checks |
| `DynamicMessage`, with descriptors built from the records | Not built. It needs the same reflection, and a second tree of objects for each message |
| **Reflection over record components, on the coded streams of `protobuf-java`** | A message is its record's declaration. There is no schema file or code generation |

A component's position is its field number. A number on each component would allow reordering, and double the length of most declarations; `RecordedVersionTest` detects a reordering instead.
`ProtobufMessageTest` parses the output with generated classes of the library.

| | Result |
| --- | --- |
| Source lines | The codec has 480. The messages and their protocols lost 285, and the checkpoint gained 64, because the old reader is now separate. **In sum, 259 more** |
| `LoadReport` | 9 bytes, 300 to 580 ns |
| `DiskUsage` with two hot ranges | 36 bytes, 780 to 960 ns |
| `DigestRequest` with 16 queries and 16 ranges | 258 bytes, 7,400 to 11,600 ns |

The times are from four rounds of 300,000 after one to warm up, on a busy machine, with other field values than above. They are about ten times those of the positional codecs, and these messages are sent a few times a second.
`ChainReport` stays positional, since a lone write causes four. So does `Hello`, which already allows appended fields.

A checkpoint is a message whose parts are byte strings. A new part needs no version, but **a new field within a part still does**: sessions, recent writes and intents share their codecs with the change log.
`UnversionedCheckpoint` converts the formats 1 to 4.
