# Writes that a driver resends

## Problem

The Python driver's default `on_request_error` resends any statement to the next node after a broken connection, with
the same bytes and the same timestamp. It sends no `CLIENT_ID`, so the new connection is another writer, and
[write order](write-order.md) lets a recent write of another writer win. `check_driver.py` reproduces it with the real
driver: it drops the response to `owner = 'first'`, has a second client write `'second'`, and breaks the connection. The
row ended as `'first'`. In Cassandra the resend would lose by its timestamp.

## Options

| Option | Result |
| --- | --- |
| One writer id for each client address | Does not help against another host's write. Behind NAT, clocks of different hosts are compared again |
| Timestamps decide for these clients | A slow clock loses acknowledged writes again |
| The write's hash as its session id | 4,096 such writes would evict the coordinators' sessions, and break I1 for every client |
| A separate set of recent hashes in each range | Chosen |

The options were not measured. The hash covers the client's address, the driver timestamp and the operations. It travels
in `WriteId`, so it reaches the change log and snapshots with the outcome. Its flag shares a byte with the low-water
mark, and other drivers' writes carry no hash.

## What is left out, and why

The first design hashed every write of every client without a `CLIENT_ID`. That can drop a write that is not a resend.

- Two processes on one host can send the same statement in the same microsecond. For an idempotent write, applying one is
  a valid order. Two list appends would become one, and two `IF` statements would both report success. So those get no
  hash, and a resend repeats them, as in Cassandra.
- A driver whose timestamps can repeat would lose the third of `x = 1`, `x = 2`, `x = 1`. The Python driver's default
  generator never repeats, so the server recognizes that driver by `DRIVER_NAME`. An application that replaces the
  generator with one that repeats can lose such a write.

A range keeps 2,048 hashes, which is 16 KiB in its checkpoint. A resend after more writes than that is applied again, or
refused if it is over 2 s old and meets a later value.
