# Changing machines

## Problem

A cluster outlives its machines, but the shard count fixed the number of event loop threads, and a node refused to start at a new IP
address, which a pod gets at every restart.

## Event loops

| Option | Verdict |
| --- | --- |
| A shard count for each node | Not built. Sessions, feeds, load reports and the disk audit all keep one state for each peer, which assumes that shard i talks to shard i |
| Several shards on one loop | Chosen. No message or stored format changes. The shard count remains the upper limit |

Shards on one loop also share its worker pools and its turn pacer. With a pool for each shard, every shard would wake a worker of its own, and
wake-ups are [the main cost](threading-model.md). Connections, proofs and message batches still follow the shard count.

## Addresses

A moved node and a copy [have the same files](../bugs/membership/copied-clusters.md), so something outside them must say which one is the node.

| Evidence | Verdict |
| --- | --- |
| The configured name is the recorded one | Not enough: a cloned machine or pod maps its host name to itself, and a short name resolves in every namespace |
| The lock file has its recorded birth time | Stops a copy of the files, but not a disk snapshot |
| The old address does not answer | A stopped original looks the same |
| Each peer resolves the name itself | Chosen, together with the first two. `Hello` carries the name, and the metadata needs none |

- The new address is never recorded. Otherwise a snapshot of a majority would confirm itself, and pass unchecked at its second start.
- A lookup can block, so the first connection is refused while it runs, and the dialer's next attempt finds the result. That needs no further handshake state.
- A failed lookup keeps the previous answer, also across a restart, so an outage of DNS does not keep known peers from reconnecting.
- A node whose address has never changed claims no name, and depends on no peer's resolver.

Limits: a node that moves during an outage of DNS is refused until that ends. A snapshot that is also damaged sets its data aside, and
joins through its seeds as a new, empty node. Certificates are still checked by IP address.

## Keys

A setting that permits group access would also permit it by mistake, and the command line would need it too. A file of root with mode 0440 is what
a secret mount gives, and no `umask` or `scp` by the node's user produces it, so that is accepted without a setting.
