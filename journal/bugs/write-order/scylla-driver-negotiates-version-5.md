# ScyllaDB's Python driver negotiated protocol version 5

**Found by** a model review of what the code assumes about drivers.

**Cause.** The Python driver [drops the bytes of an incomplete segment header](../../design/protocol-version-5.md#the-python-driver), so a node refuses version 5 to one that has just tried version 0x41.
ScyllaDB's fork starts at version 5 since 3.29.4, and has that bug up to 3.29.12. It closes the connection with a CRC mismatch, and resends its requests.

**Fix.** Those releases are refused version 5 by their name and version, and fall back to 4.

**Cost.** One of them that sets `protocol_version=5` cannot connect. Its first request equals that of a negotiating one, and no framing keeps TCP from splitting a header.

**Test.** `ProtocolVersion5Test.refusesTheScyllaPythonDriversThatStartWithItAndDropSplitHeaders`.
