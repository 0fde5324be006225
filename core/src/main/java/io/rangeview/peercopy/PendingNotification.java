package io.rangeview.peercopy;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link DriftNotification} that its peer has not confirmed. It is a state record of the view store, so it outlasts its copy and a restart.
 * The key is {@code [0:4][id:8]}, and no view has the id 0. The methods block on the disk.
 */
record PendingNotification(long id, long peerId, PeerCopyRequest.Rebuild request) {
    static List<PendingNotification> loadRecords(Store viewStore) {
        List<PendingNotification> notifications = new ArrayList<>();
        try (StoreIterator records =
                viewStore.openIterator(Family.STATE, Values.encodeInt(0), Values.encodeInt(1), false, false)) {
            while (records.next()) {
                long id = new ByteReader(records.getKey(), Integer.BYTES, Long.BYTES).readLong();
                var value = new ByteReader(records.getValue());
                notifications.add(new PendingNotification(id, value.readLong(), (PeerCopyRequest.Rebuild)
                        ProtobufMessage.readMessage(value, PeerCopyRequest.class)));
            }
        }
        return notifications;
    }

    void writeRecord(Store viewStore) {
        ByteWriter value = new ByteWriter().writeLong(peerId);
        request.writeTo(value);
        WriteSet writes = new WriteSet();
        writes.put(Family.STATE, encodeKey(), value.toByteArray());
        viewStore.write(writes);
    }

    void deleteRecord(Store viewStore) {
        WriteSet writes = new WriteSet();
        writes.delete(Family.STATE, encodeKey());
        viewStore.write(writes);
    }

    private byte[] encodeKey() {
        return new ByteWriter().writeInt(0).writeLong(id).toByteArray();
    }
}
