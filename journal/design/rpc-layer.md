# One RPC layer

## Problem

Coordinator requests, backup tasks, status rounds and digests each had their own call ids and framing, and three had their own relay.

## Options

| Option | Assessment |
| --- | --- |
| One class with ids, timeouts and retries for all | Not built. A coordinator sends several attempts under one id and needs their late answers, to know that a write was not applied. A backup task is polled, and answered many times |
| **A stateless `RpcEndpoint`, and `RpcChannel` for calls with one answer** | Framing and relaying exist once, and so do plain timeouts. The coordinator's bytes did not change |

`CommandForwarder` does not use it: its answer is the replicated state, not a message. The bodies are still written by hand or as JSON. Protocol Buffers were not tried.
