package io.rangeview.storage.tier;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.Scan;
import io.rangeview.storage.WriteSink;
import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.range.DedicatedStore;
import io.rangeview.storage.range.Routing;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes one checkpoint to the stores of a {@link Routing}. Each gets its part atomically; a dedicated one without a part is skipped. */
final class CheckpointRound {
    private final CheckpointSource source;
    private final Routing routing;
    private final Map<Family, List<KeyRange>> deletionsByFamily = new EnumMap<>(Family.class);
    private final Map<Family, List<byte[]>> prefixKeysByFamily = new EnumMap<>(Family.class);

    /** What one store gets of one family: range deletions, and the records in some intervals. */
    private record FamilyPart(List<KeyRange> deletions, List<KeyRange> intervals) {}

    private record StorePart(BlobStore store, Function<Family, FamilyPart> families) {}

    CheckpointRound(CheckpointSource source, Routing routing) {
        this.source = source;
        this.routing = routing;
    }

    /** Fills the memtables of all stores, calls {@code onReadable}, and then flushes one store after the other, the shared one last. */
    void writeStores(@Nullable DedicatedStore extractionTarget, Runnable onReadable) {
        List<StorePart> parts = new ArrayList<>();
        parts.add(new StorePart(routing.getSharedStore(), this::planSharedPart));
        Stream.concat(Stream.ofNullable(extractionTarget), routing.listDedicatedStores().stream())
                .filter(store -> hasChanges(store.getBounds()))
                .forEach(store ->
                        parts.add(new StorePart(store.files(), family -> planRangePart(family, store.getBounds()))));
        writeParts(parts, onReadable);
    }

    private void writeParts(List<StorePart> parts, Runnable onReadable) {
        StorePart part = parts.getFirst();
        part.store()
                .writeDurably(
                        sink -> copyFamily(Family.LARGE_CELLS, part, sink),
                        sink -> Stream.of(Family.values())
                                .filter(family -> family != Family.LARGE_CELLS)
                                .forEach(family -> copyFamily(family, part, sink)),
                        parts.size() == 1 ? onReadable : () -> writeParts(parts.subList(1, parts.size()), onReadable));
    }

    private void copyFamily(Family family, StorePart storePart, WriteSink sink) {
        FamilyPart part = storePart.families().apply(family);
        part.deletions().forEach(deletion -> sink.deleteRange(family, deletion.start(), deletion.end()));
        for (KeyRange keys : part.intervals()) {
            try (CheckpointSource.RecordCursor records = source.openChangedRecords(family, keys)) {
                while (records.next()) {
                    if (records.isDeletion()) {
                        sink.delete(family, records.getKey().toByteArray());
                    } else {
                        sink.put(family, records.getKey(), records.getValue());
                    }
                }
            }
        }
    }

    private FamilyPart planSharedPart(Family family) {
        List<KeyRange> dedicatedKeys = routing.listDedicatedStores().stream()
                .flatMap(store -> listKeys(family, store.getBounds()))
                .toList();
        return new FamilyPart(
                listDeletions(family).stream()
                        .filter(deletion -> routing.listStores(family, deletion).contains(routing.getSharedStore()))
                        .toList(),
                new Scan(new byte[0], RangeBounds.getEndOfKeys(), false, true)
                        .subtractRanges(dedicatedKeys).stream()
                                .map(gap -> new KeyRange(gap.start(), gap.end()))
                                .toList());
    }

    private FamilyPart planRangePart(Family family, RangeBounds bounds) {
        return new FamilyPart(
                listDeletions(family).stream()
                        .filter(deletion -> bounds.mayOverlapKeys(family, deletion))
                        .toList(),
                listKeys(family, bounds).toList());
    }

    private boolean hasChanges(RangeBounds bounds) {
        return Stream.of(Family.values()).anyMatch(family -> {
            FamilyPart part = planRangePart(family, bounds);
            return !part.deletions().isEmpty()
                    || part.intervals().stream().anyMatch(keys -> findFirstKey(family, keys) != null);
        });
    }

    /** Returns a range's keys of each table that the checkpoint has records of. */
    private Stream<KeyRange> listKeys(Family family, RangeBounds bounds) {
        List<byte[]> prefixKeys = prefixKeysByFamily.computeIfAbsent(
                family,
                _ -> RangeBounds.listPrefixKeys(
                        family, start -> findFirstKey(family, new KeyRange(start, RangeBounds.getEndOfKeys()))));
        return prefixKeys.stream().map(key -> bounds.getKeys(family, key));
    }

    private List<KeyRange> listDeletions(Family family) {
        return deletionsByFamily.computeIfAbsent(family, source::listRangeDeletions);
    }

    private byte @Nullable [] findFirstKey(Family family, KeyRange keys) {
        if (keys.isEmpty()) {
            return null;
        }
        try (CheckpointSource.RecordCursor records = source.openChangedRecords(family, keys)) {
            return records.next() ? records.getKey().toByteArray() : null;
        }
    }
}
