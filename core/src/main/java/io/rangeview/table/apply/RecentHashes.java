package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import org.agrona.collections.LongArrayQueue;
import org.agrona.collections.LongHashSet;

/** The resend hashes of a range's latest applied writes, oldest first. No hash is 0. */
final class RecentHashes implements Encodable {
    static final int MAX_HASH_COUNT = 2048;

    private final LongArrayQueue queue = new LongArrayQueue(0L);
    private final LongHashSet hashes = new LongHashSet();

    boolean containsHash(long hash) {
        return hashes.contains(hash);
    }

    void addHash(long hash) {
        if (hashes.add(hash)) {
            if (queue.size() == MAX_HASH_COUNT) {
                hashes.remove(queue.pollLong());
            }
            queue.offerLong(hash);
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(queue.size());
        queue.forEachLong(writer::writeLong);
    }

    void readHashes(ByteReader reader) {
        for (int count = reader.readCount(); count > 0; count--) {
            long hash = reader.readLong();
            if (hash == 0) {
                throw new DecodingException("a resend hash must not be 0");
            }
            addHash(hash);
        }
    }
}
