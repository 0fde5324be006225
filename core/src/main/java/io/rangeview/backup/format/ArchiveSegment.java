package io.rangeview.backup.format;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.Schema;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.image.Image;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The name of a file with consecutive images of one range. The names link each segment to its predecessor, so the files of abandoned
 * attempts are never read. An entry's images can span segments.
 *
 * <pre>
 * content: for each image, its entry's index (varint) and leader time (8 bytes), and an {@link ArchivedChange}
 * </pre>
 *
 * @param id random
 * @param minTimeMicros of its images
 * @param maxTransactionMicros of the transaction parts in this and all earlier segments
 * @param schemaVersion the latest in this and all earlier segments, or 0
 */
public record ArchiveSegment(
        long id, long previousId, long minTimeMicros, long maxTransactionMicros, long schemaVersion) {
    public static final long START_ID = 0;
    private static final Pattern FILE_NAME =
            Pattern.compile(".*/" + String.join("-", Collections.nCopies(5, "([0-9a-f]{1,16})")) + "\\.changes");

    /** Precedes the first segment after a backup, and has no file. */
    static final ArchiveSegment START = new ArchiveSegment(START_ID, START_ID, 0, 0, 0);

    /** One image of a segment. */
    public record Element(long index, long timeMicros, ArchivedChange change) {}

    public boolean hasFile() {
        return id != START_ID;
    }

    public String getFileName(String directory) {
        return "%s/%x-%x-%x-%x-%x.changes"
                .formatted(directory, id, previousId, minTimeMicros, maxTransactionMicros, schemaVersion);
    }

    /**
     * Returns the segments up to this one, oldest first.
     *
     * @throws BackupException if {@code fileNames}, the listing of {@code directory}, lacks one
     */
    public List<ArchiveSegment> listChain(String directory, Set<String> fileNames) {
        return listChainAfter(START_ID, directory, fileNames);
    }

    /** As {@link #listChain}, without the segment with {@code previousSegmentId} and its predecessors. */
    public List<ArchiveSegment> listChainAfter(long previousSegmentId, String directory, Set<String> fileNames) {
        Map<Long, ArchiveSegment> segmentsById = new HashMap<>();
        parseNames(fileNames).forEach(segment -> segmentsById.put(segment.id(), segment));
        List<ArchiveSegment> chain = new ArrayList<>();
        for (long nextId = id;
                nextId != START_ID && nextId != previousSegmentId;
                nextId = chain.getLast().previousId()) {
            ArchiveSegment segment = segmentsById.remove(nextId);
            if (segment == null) {
                throw BackupException.createInvalid(
                        "the archive is incomplete: %s/%x-*.changes is missing".formatted(directory, nextId));
            }
            chain.add(segment);
        }
        return chain.reversed();
    }

    /** Ignores the names of other files. */
    public static Stream<ArchiveSegment> parseNames(Set<String> fileNames) {
        return fileNames.stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .map(matcher -> {
                    long[] fields = IntStream.rangeClosed(1, matcher.groupCount())
                            .mapToLong(group -> Long.parseUnsignedLong(matcher.group(group), 16))
                            .toArray();
                    return new ArchiveSegment(fields[0], fields[1], fields[2], fields[3], fields[4]);
                });
    }

    /** Returns the start of the name of the segment with {@code id}, within its directory. */
    public static String getNamePrefix(long id) {
        return Long.toHexString(id) + "-";
    }

    /** Returns the name of the first segment of {@code chain} that ends with schema {@code version} or a later one; null for version 0. */
    public static @Nullable String findSchemaFileName(List<ArchiveSegment> chain, String directory, long version) {
        return chain.stream()
                .filter(segment -> version != 0 && segment.schemaVersion() >= version)
                .map(segment -> segment.getFileName(directory))
                .findFirst()
                .orElse(null);
    }

    /** Throws a {@link BackupException} unless {@code file} has schema {@code version}. */
    public static Schema decodeSchema(String name, byte[] file, long version) {
        for (Element element : decodeFile(name, file)) {
            if (element.change() instanceof ArchivedChange.SchemaVersion change && change.version() == version) {
                return change.decodeSchema();
            }
        }
        throw BackupException.createInvalid("the archive is damaged: " + name + " lacks schema version " + version);
    }

    /** Throws a {@link BackupException} if {@code file} is damaged. */
    public static List<Element> decodeFile(String name, byte[] file) {
        ByteReader reader = BackupFile.openFile(name, file);
        List<Element> elements = new ArrayList<>();
        while (reader.hasRemaining()) {
            elements.add(new Element(reader.readVarLong(), reader.readLong(), ArchivedChange.readFrom(reader)));
        }
        return elements;
    }

    /** Encodes the segment after {@code previous}. */
    public static final class Builder {
        private static final int INITIAL_BYTES = 16 << 10;

        private final ByteWriter writer = BackupFile.startFile(INITIAL_BYTES);
        private final long id;
        private final long previousId;
        private long minTimeMicros = Long.MAX_VALUE;
        private long maxTransactionMicros;
        private long schemaVersion;
        private long digestDelta;
        private int imageCount;
        private boolean repeatsSchemaVersion;
        private long minSchemaVersion = Long.MAX_VALUE;

        public Builder(ArchiveSegment previous, RandomGenerator random) {
            this.id = random.nextLong(START_ID + 1, Long.MAX_VALUE);
            this.previousId = previous.id();
            this.maxTransactionMicros = previous.maxTransactionMicros();
            this.schemaVersion = previous.schemaVersion();
        }

        public void addImage(Image image) {
            ByteReader payload = image.payload();
            writer.writeVarLong(image.position().index()).writeLong(image.timeMicros());
            // A large image ends the file, which then needs no further copy.
            writer.ensureCapacity(payload.getRemaining() + BackupFile.CHECKSUM_BYTES);
            writer.writeRaw(payload.getArray(), payload.getPosition(), payload.getRemaining());
            ArchivedChange change = ArchivedChange.readWithoutRow(payload);
            imageCount++;
            digestDelta += change.digestDelta();
            minTimeMicros = Math.min(minTimeMicros, image.timeMicros());
            if (change instanceof ArchivedChange.TransactionPart part) {
                maxTransactionMicros = Math.max(maxTransactionMicros, part.transactionMicros());
            } else if (change instanceof ArchivedChange.SchemaVersion schema) {
                repeatsSchemaVersion |= schema.version() <= schemaVersion;
                schemaVersion = schema.version();
                minSchemaVersion = Math.min(minSchemaVersion, schemaVersion);
            }
        }

        /** Returns whether an image has a schema version that does not exceed {@code startVersion} or that of an earlier image. One history of a range has none. */
        public boolean repeatsSchemaVersion(long startVersion) {
            return repeatsSchemaVersion || minSchemaVersion <= startVersion;
        }

        public int getImageCount() {
            return imageCount;
        }

        public int getByteCount() {
            return writer.getLength();
        }

        public long getDigestDelta() {
            return digestDelta;
        }

        public ArchiveSegment getSegment() {
            return new ArchiveSegment(id, previousId, minTimeMicros, maxTransactionMicros, schemaVersion);
        }

        public byte[] finishFile(String directory) {
            return BackupFile.finishFile(getSegment().getFileName(directory), writer);
        }
    }
}
