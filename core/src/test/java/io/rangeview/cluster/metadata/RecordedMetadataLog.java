package io.rangeview.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.FeatureState;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Checksums;
import io.rangeview.codec.FeatureVersions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A metadata snapshot, later entries, and the checksum of the encoded state after each.
 */
public record RecordedMetadataLog(byte[] snapshot, List<byte[]> entries, List<Integer> checksums) {
    /** The types that the metadata group encodes as JSON. */
    public static final List<Class<?>> JSON_TYPES = List.of(MetadataState.class, MetadataCommand.class);

    /** Applies the commands that the nodes of a cluster submit to the first snapshot that any sends. */
    public static final class Recorder {
        private final Map<List<Long>, MetadataEntry> entriesByBatch = new LinkedHashMap<>();
        private List<Long> unavailableIds = List.of();
        private byte[] snapshot;

        public void observeMessage(Object message) {
            if (message instanceof MetadataMessage.Submit(CommandBatch batch)) {
                entriesByBatch.putIfAbsent(List.of(batch.nodeId(), batch.sequence()), createEntry(batch));
            } else if (message instanceof MetadataMessage.NodeReport report) {
                unavailableIds = report.unavailableIds();
            } else if (message instanceof MetadataMessage.Snapshot(byte[] content, long _) && snapshot == null) {
                snapshot = content;
            }
        }

        public RecordedMetadataLog finishLog() {
            List<byte[]> entries =
                    entriesByBatch.values().stream().map(MetadataEntry::toBytes).toList();
            return new RecordedMetadataLog(
                    snapshot, entries, new RecordedMetadataLog(snapshot, entries, List.of()).replayEntries());
        }

        private MetadataEntry createEntry(CommandBatch batch) {
            return new MetadataEntry(
                    FeatureState.createActive(FeatureVersions.SUPPORTED.latest()),
                    1000L * entriesByBatch.size(),
                    true,
                    unavailableIds,
                    batch);
        }
    }

    /** Returns the checksums that this build computes. It fails unless this build also encodes each entry as recorded. */
    public List<Integer> replayEntries() {
        MetadataSnapshot current = MetadataSnapshot.readFrom(new ByteReader(snapshot));
        List<Integer> actualChecksums = new ArrayList<>();
        for (byte[] bytes : entries) {
            MetadataEntry entry = MetadataEntry.readFrom(new ByteReader(bytes));
            assertThat(new String(entry.toBytes(), StandardCharsets.ISO_8859_1))
                    .isEqualTo(new String(bytes, StandardCharsets.ISO_8859_1));
            current = new MetadataSnapshot(
                    current.epoch(), current.position(), current.state().applyEntry(entry));
            actualChecksums.add(Checksums.computeCrc32c(current.toBytes()));
        }
        return actualChecksums;
    }
}
