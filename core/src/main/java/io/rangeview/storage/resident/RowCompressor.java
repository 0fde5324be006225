package io.rangeview.storage.resident;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import io.rangeview.codec.ByteSlice;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compresses single rows with Zstandard. A row is too short to compress by itself, so a dictionary is trained on the first rows, and again
 * at growing intervals, because tables change. No dictionary is discarded. A stored value is the row's length (2 bytes) and one frame.
 * Thread-safe.
 */
final class RowCompressor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RowCompressor.class);
    private static final int COMPRESSION_LEVEL = 1;
    private static final int SAMPLE_BYTES = 256 << 10;
    private static final int DICTIONARY_BYTES = 4 << 10;
    private static final int LENGTH_BYTES = 2;

    /** For Zstandard's bound of the output, which exceeds the input. */
    private static final int OUTPUT_OVERHEAD_BYTES = 256;

    /** Each interval between trainings is longer than the last by this fraction, so the ids last for the life of a process. */
    private static final int INTERVAL_GROWTH_DIVISOR = 8;

    /** The garbage collector frees the contents of dictionaries. */
    private record Encoding(int dictionaryId, ZstdDictCompress dictionary) {}

    private static final class Encoder {
        final ZstdCompressCtx context = new ZstdCompressCtx()
                .setLevel(COMPRESSION_LEVEL)
                .setMagicless(true)
                .setDictID(false)
                .setContentSize(false);
        int dictionaryId;
    }

    private static final class Decoder {
        final ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true);
        int dictionaryId;
    }

    private final int sampleBytes;
    private final AtomicReferenceArray<ZstdDictDecompress> dictionaries =
            new AtomicReferenceArray<>(Tags.INCOMPRESSIBLE);
    private final Deque<Encoder> idleEncoders = new ConcurrentLinkedDeque<>();
    private final Deque<Decoder> idleDecoders = new ConcurrentLinkedDeque<>();
    private final AtomicLong bytesUntilSampling = new AtomicLong();
    private volatile @Nullable Encoding encoding;
    private volatile boolean hasAllSamples;
    private List<byte[]> samples = new ArrayList<>();
    private int sampledBytes;
    private long trainingIntervalBytes;

    /** {@code capacityBytes} is the size of the cache, which scales the samples and the intervals between trainings. */
    RowCompressor(long capacityBytes) {
        this.sampleBytes = Math.clamp(capacityBytes / 4, 2 * DICTIONARY_BYTES, SAMPLE_BYTES);
        this.trainingIntervalBytes = 4 * capacityBytes;
    }

    /** Returns whether {@link #compressValue} has any use now. */
    boolean acceptsValues() {
        return encoding != null || (!hasAllSamples && bytesUntilSampling.get() <= 0);
    }

    /**
     * Makes {@code value} refer to its stored form, if that is at least an eighth shorter.
     *
     * @return the id of the dictionary, {@link Tags#INCOMPRESSIBLE}, or {@link Tags#NO_DICTIONARY} if none is trained yet
     */
    int compressValue(ByteSlice value) {
        int length = value.getLength();
        if (bytesUntilSampling.addAndGet(-length) < 0 && !hasAllSamples) {
            addSample(value);
        }
        Encoding current = encoding;
        if (current == null) {
            return Tags.NO_DICTIONARY;
        }
        Encoder encoder = Objects.requireNonNullElseGet(idleEncoders.poll(), Encoder::new);
        if (encoder.dictionaryId != current.dictionaryId()) {
            encoder.context.loadDict(current.dictionary());
            encoder.dictionaryId = current.dictionaryId();
        }
        byte[] output = new byte[LENGTH_BYTES + length + OUTPUT_OVERHEAD_BYTES];
        int storedLength = LENGTH_BYTES
                + encoder.context.compressByteArray(
                        output,
                        LENGTH_BYTES,
                        output.length - LENGTH_BYTES,
                        value.getArray(),
                        value.getOffset(),
                        length);
        idleEncoders.push(encoder);
        if (storedLength > length * 7 / 8) {
            return Tags.INCOMPRESSIBLE;
        }
        output[0] = (byte) (length >>> Byte.SIZE);
        output[1] = (byte) length;
        value.setBytes(output, 0, storedLength);
        return current.dictionaryId();
    }

    /** Makes {@code value} refer to a new array with the row, if {@code tag} says that it is compressed. Its checksum must have matched. */
    void decompressValue(long tag, ByteSlice value) {
        if (!Tags.isCompressed(tag)) {
            return;
        }
        int dictionaryId = Tags.getDictionaryId(tag);
        Decoder decoder = Objects.requireNonNullElseGet(idleDecoders.poll(), Decoder::new);
        if (decoder.dictionaryId != dictionaryId) {
            decoder.context.loadDict(dictionaries.get(dictionaryId));
            decoder.dictionaryId = dictionaryId;
        }
        byte[] stored = value.getArray();
        int offset = value.getOffset();
        byte[] row = new byte[(stored[offset] & 0xFF) << Byte.SIZE | (stored[offset + 1] & 0xFF)];
        int length = decoder.context.decompressByteArray(
                row, 0, row.length, stored, offset + LENGTH_BYTES, value.getLength() - LENGTH_BYTES);
        idleDecoders.push(decoder);
        value.setBytes(row, 0, length);
    }

    /** Trains the next dictionary once it has the samples, which takes tens of milliseconds. One thread calls it. */
    void trainIfDue() {
        if (!hasAllSamples) {
            return;
        }
        try {
            trainDictionary(takeSamples());
        } catch (ZstdException exception) {
            LOGGER.debug("The sampled rows yield no dictionary", exception);
        } catch (LinkageError error) {
            LOGGER.warn(
                    "Resident rows stay uncompressed, because Zstandard's library cannot be loaded: {}",
                    error.toString());
            trainingIntervalBytes = Long.MAX_VALUE / 2;
        }
        // Without a dictionary, no value is passed in while this count is positive.
        boolean triesAgain = encoding == null && trainingIntervalBytes < Long.MAX_VALUE / 4;
        bytesUntilSampling.set(triesAgain ? 0 : trainingIntervalBytes);
        hasAllSamples = false;
    }

    @Override
    public void close() {
        for (Encoder encoder = idleEncoders.poll(); encoder != null; encoder = idleEncoders.poll()) {
            encoder.context.close();
        }
        for (Decoder decoder = idleDecoders.poll(); decoder != null; decoder = idleDecoders.poll()) {
            decoder.context.close();
        }
    }

    private synchronized void addSample(ByteSlice value) {
        if (!hasAllSamples) {
            samples.add(value.toByteArray());
            sampledBytes += value.getLength();
            hasAllSamples = sampledBytes >= sampleBytes;
        }
    }

    private synchronized List<byte[]> takeSamples() {
        List<byte[]> takenSamples = samples;
        samples = new ArrayList<>();
        sampledBytes = 0;
        return takenSamples;
    }

    private void trainDictionary(List<byte[]> rows) {
        Encoding previous = encoding;
        int dictionaryId = previous == null ? 1 : previous.dictionaryId() + 1;
        if (dictionaryId < Tags.INCOMPRESSIBLE) {
            var trainer = new ZstdDictTrainer(sampleBytes, DICTIONARY_BYTES, COMPRESSION_LEVEL);
            rows.forEach(trainer::addSample);
            byte[] content = trainer.trainSamples();
            dictionaries.set(dictionaryId, new ZstdDictDecompress(content));
            encoding = new Encoding(dictionaryId, new ZstdDictCompress(content, COMPRESSION_LEVEL));
            trainingIntervalBytes += trainingIntervalBytes / INTERVAL_GROWTH_DIVISOR;
        }
    }
}
