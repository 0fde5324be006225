/**
 * The ordered key-value store and the small durable files of a node.
 *
 * <p>A node has a base store and a view store. Each keeps its unflushed writes and its cached rows in one tree of
 * native pages ({@code ResidentStore}), over a RocksDB instance. Loops use those pages without blocking. Both stores
 * share one budget, which also holds large values and the overwritten versions that snapshots still see
 * ({@code VersionLog}). Neither has a write-ahead log: after a crash a store rewinds to its last flush, and the Raft
 * log or the feeds repeat the rest. A flush is an atomic <em>checkpoint</em>, after at most 256 MiB or about a minute.
 * The base store keeps as many rows as fit, each with a checksum. It compresses cold rows before it evicts any, and
 * fills itself by a scan whenever rows miss although it has room. While other rows come from the disk, a leader reads a
 * write's row during its replication, and a large apply task reads its rows together. A flush joins change log records
 * into packs that compactions do not rewrite ({@code RecordPack}). A row's small cells share one record, and each large
 * cell has its own, in append-only blob files, so that neither updates nor compactions rewrite it. A collector counts
 * the references to each file, and rewrites those with the most garbage once that exceeds a share of the live bytes
 * ({@code CollectionPolicy}). In the view store, equal cells share a record ({@code DuplicateIndex}), so a row that
 * moves writes no value that its node already holds. A part of the space that this saves may be further garbage. A
 * large view range writes to blob files of its own ({@code FileGroups}), so that its deletion frees whole files. All
 * view rows share one RocksDB instance, because a feed's position covers all view ranges of the node (I7).
 *
 * <p>A base range that reaches {@code range_store_min_size} moves, while it is written, to a <em>range store</em>: a
 * directory with its own RocksDB instance and blob files ({@code RangeExtraction}). It can then be copied, dropped and
 * salvaged by itself. Smaller ranges share one store, because each costs memory and syncs. All share the pages, and a
 * flush writes the stores in turn, so it is atomic for each range ({@code RocksTier}). One record in the shared store
 * names the range stores, and commits every change of them ({@code StoreRouter}). A range store is deleted when its
 * range is. In the other stores, the files that hold a deleted key range are compacted at once
 * ({@code DeletedRangeCompactor}). A damaged range store is <em>quarantined</em> at the next start: no read reaches it,
 * and its Raft group opens only after {@code RangeStoreSalvage} has copied what is readable. That copy comes before any
 * snapshot, because the other replicas may be damaged too (journal (journal/design/range-stores.md)).
 *
 * <p>The view store caches the key intervals that reads scan, and writes update those in place. Once a node's views are
 * larger than that cache, all pages of a partition go first to one of its replicas, so the cluster caches each row once
 * ({@code CacheAffinity}). Scrubs and copies of stored rows read the files. A build may use cached base rows.
 *
 * <p>One class divides a node's free disk space ({@code DiskReservations} (journal/design/disk-reservations.md)). As a
 * disk fills, it first gets no further replicas. Then bulk work stops, then writes that add data, and last the work
 * that frees space. Apply cannot depend on one disk, so leaders refuse before they propose, from the levels that all
 * nodes announce ({@code DiskAdmission}).
 */
@NullMarked
package io.rangeview.storage;

import org.jspecify.annotations.NullMarked;
