# A trial of the resident store on real processes

An independent model tester, who wrote none of the code, read the [resident store](resident-store.md) and tried to break it, at 4a355568.
**It found one crash, so the layer should not become the default yet.** It found no loss, wrong answer or hang.

All nodes and clients shared four cores of a loaded x86-64 machine. Unless stated otherwise, a cluster had three nodes with `memory: 512m`,
two shards and two loops.

## What failed

### 1. Old versions of compressed rows exhaust the heap

A node exits with `OutOfMemoryError: Java heap space` if compressible cached rows are deleted during one long base read. This is [fixed](../bugs/memory/old-versions-exhaust-heap.md).

```sh
export RANGEVIEW_MEMORY_LAYER=resident RANGEVIEW_HOST=127.0.152.1
rangeview cluster start --directory trial --nodes 1 --address-prefix 127.0.152 --ranges 4 --memory 512m
rangeview shell -e "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
  CREATE TABLE k.t (p int, c int, a text, b text, d text, e text, PRIMARY KEY (p, c));"
python3 -c "
print('p,c,a,b,d,e')
for c in range(100000): print(0, c, *['x' * 960] * 4, sep=',')" > rows.csv
python3 -c "
for c in range(0, 100000, 500): print('DELETE FROM k.t WHERE p = 0 AND c IN', tuple(range(c, c + 500)), ';')" > deletes.cql
rangeview import --table k.t rows.csv
rangeview shell -e 'SELECT count(*) FROM k.t WHERE p = 0; SELECT count(*) FROM k.t WHERE p = 0;'
selectors=$(python3 -c "print(', '.join(f'count(toJson(toJson({name})))' for name in 'abde' * 6))")
rangeview shell -e "SELECT $selectors FROM k.t WHERE p = 0;" &
sleep 1
rangeview shell -f deletes.cql
wait
grep OutOfMemoryError trial/node1/node.log
```

That script crashed the node in its one run, and passed with the default layer. The other runs used a client that pipelines batches of deletes:

| Rows, memory | Concurrent reads | Resident store | Default layer |
| --- | --- | --- | --- |
| 100,000, `512m` | One slow aggregate | **Crash** | Passes |
| 300,000, `1g` | One slow aggregate | **Crash** | Passes |
| 100,000, `512m` | Six loops of `count(*)` | **Crash** in one of two runs | Passes |
| 300,000, `1g` | Six loops of `count(*)` | Passes | No crash |
| 100,000, `512m` | One loop of `count(*)`, or none | Passes | Not run |
| 100,000 of random text, `512m` | One slow aggregate | Passes | Not run |

The heap dump had 50,764 `OldVersion` objects and 50,765 arrays of 3.8 KB, in a heap of 214 MiB. `StoreState.shouldKeepVersion` keeps an overwritten
version for each recent caching snapshot, even if its tier has that version. `RecordWriter.collectOldVersions` decompresses it onto the heap.
Only the new record, here a short tombstone, counts toward the flush period, so the snapshot does not become obsolete in time, and nothing bounds those bytes.
By the code, any write that shrinks a row has that effect, and the read may be of any table, because a pin covers the whole store. Neither was run.

Possible fixes, both untested: keep no version that only saves a read of the tier once such versions exceed a budget, or count their bytes toward the flush period.
These rows compress unusually well. Rows that compress less need a larger cache for the same effect.

### 2. A small node exceeds its memory by more

Three nodes of one cluster were restarted with different layers, and ran the model load below side by side. The figures are resident memory in MiB, from one run.

| `memory: 512m` | After about 1 minute | After 2 | After 3 | After 4 |
| --- | --- | --- | --- | --- |
| Resident store | 537 | 548 | 587 | 608 |
| Default layer | 500 | 521 | | |
| 0.5.0 | 495 | 522 | 529 | |

The resident node peaked at 611 MiB and had not clearly levelled off when it was killed, so a slow leak is not ruled out. In its last two minutes its peers were
restarted in turn. Other resident processes, which lived for up to three minutes, peaked at up to 570 MiB. About 76 MiB of such a figure are mapped files.

At `1g`, after three minutes of that load, two resident nodes had peaked at 1,019 and 997 MiB, and one with the default layer at 996. All were within their setting.

### 3. Repair misses damage in RocksDB's block cache, with either layer

This also happens with the default layer and in 0.5.0. It is [fixed](../bugs/drift/repair-misses-cached-damage.md).

1. Create `k.t (p int, c int, g int, v blob, PRIMARY KEY (p, c))`, and a view of all columns with the key `(g, c, p)`, on three nodes with `--ranges 4 --fault-injection`.
2. Insert 12,000 rows with `p = c / 100` and `g = c % 40`. `v` has 200 random bytes, and 3,000 in every tenth row.
3. Send `POST /v1/faults/flush` to node 2. Read each partition of the table and the view through each node.
4. While node 2 runs, flip one bit in the middle of its largest `view/*.sst`.
5. Run `repair`, and `repair --dry-run`. Both report no drift, and the node logs nothing.
6. Restart node 2 and repair again. It now logs a block checksum mismatch, and replaces the store.

The probable cause is that a bulk scan's `setFillCache(false)` still uses blocks that reads have cached. The same steps on `base/*.sst` missed the damage with the
default layer, and found it with the resident store. Likewise, neither layer's repair notices a table or blob file that was deleted while the node has it open.
After its restart, the resident node set its data aside and rejoined. No read was wrong, but such a replica is damaged for longer than a clean repair suggests.

## What held

| Trial | Covered | Result |
| --- | --- | --- |
| `chaos --seed 5001`, `projected`, references, `range_store_min_size=256k`, change stream | 11 faults: kills of one and all nodes, old, empty and full disks, damaged and deleted files, skipped writes and drift, during builds, rebuilds, repairs and restores | 165,888 writes and 1.7 million checked rows; no violation |
| `chaos --seed 5003`, `small`, 120,000 rows, change stream | 6 faults: kills of one and all nodes, a pause, an isolation and an empty disk. One node applied over 109,000 entries on its loops | 374,104 writes and 3.6 million checked rows; no violation |
| The promise checker, on four nodes with range stores | 8 faults beside conditions, logged batches, TTLs, ten views, schema changes, backups and file copies | 17,370 acknowledged writes; no violation |
| The model load, on a cluster that 0.5.0 created | 14 restarts of one or all nodes, switching between the resident store, the default layer and 0.5.0. In 12 of them, SIGKILL interrupted a requested flush | 332,080 row writes, 34,102 reads and 1.0 million rows matched; a dry-run repair of 3.3 GiB found no drift |
| The model load, with one node on an ext4 image of 412 MiB | Another program filled the disk twice beside a requested flush, and the node then reached its reserve | Over 65,000 row writes matched. The node recovered after the views were dropped; no drift |
| Flipped bits under a running node whose rows were cached | A base table file, and base and view blob files | Repair found each, and all reads were right |
| 1 GB of overwrites of eight rows, on one node | Overwrites add no dirty bytes, which might have kept the Raft log from being trimmed | The log stayed at 142 to 156 MiB with both layers |

`loop_blocking_reads_total` was 0 in each sample.

In the model load, twelve sequential clients each compared their own partitions with a map, with view reads at `SERIAL`. It had keys of 3, about 512, 4,000 and 20,000 bytes
with shared prefixes and trailing zeros, rows around 2, 4 and 8 KiB, and cells of 1,023 to 70,000 bytes. It ran 1,096 range deletes, 176 partition deletes, TTLs,
scans in both directions, 6 view builds, 11 truncations and 6 undrops. To hold a snapshot, it moved a row across the end of a view's first page, and read the rest up to 45 s later.
798 such reads matched, and 322 lost their snapshot, nearly all with `EXPIRED_PAGE`, in a run with frequent kills.

Two alarms were the tester's mistakes. The first model expected all pages of a view to share a snapshot, which is promised only after a row has crossed.
And an undrop failed beside a full disk, which releases retained rows as documented.

One observation was not followed up. In the first `chaos` run, three file copies of ranges were rejected for a damaged blob, and their rows were copied instead.
That run had flipped bits in the blob files of range stores, which probably explains it. It had no control.

## Not reached

- Power losses: SIGKILL keeps the page cache. Read errors, and ARM64.
- Runs of over ten minutes, nodes above `1g`, and memory under overload or with cells of megabytes.
- Whether a retained snapshot was spilled to a file, and whether a kill fell between the stores of one checkpoint. Neither was observed directly.
- Counters, indexes, witnesses, layout changes and the Python driver, which was not installable. A full disk on all nodes. Growing the full file system, which failed on this machine.
