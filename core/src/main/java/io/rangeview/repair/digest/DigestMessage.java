package io.rangeview.repair.digest;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.util.List;

/** The messages of the DIGEST channel. */
public sealed interface DigestMessage extends Encodable {
    record Request(long requestId, DigestRequest request) implements DigestMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            request.writeTo(writer.writeBoolean(true).writeLong(requestId));
        }
    }

    /**
     * Answers a request.
     *
     * @param digests one array for each query, which is empty if the source cannot state its digests now
     */
    record Response(long requestId, List<long[]> digests, boolean isScrubPending) implements DigestMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeBoolean(false)
                    .writeLong(requestId)
                    .writeList(digests, Response::writeDigests)
                    .writeBoolean(isScrubPending);
        }

        private static void writeDigests(long[] digests, ByteWriter writer) {
            writer.writeVarLong(digests.length);
            for (long digest : digests) {
                writer.writeLong(digest);
            }
        }

        private static long[] readDigests(ByteReader reader) {
            long[] digests = new long[reader.readCount()];
            for (int index = 0; index < digests.length; index++) {
                digests[index] = reader.readLong();
            }
            return digests;
        }
    }

    /** Passes the channel's requests to {@code server} and its responses to {@code client}. */
    static void routeMessages(Transport transport, DigestServer server, DigestClient client) {
        transport.setHandler(Channel.DIGEST, (senderId, reader) -> {
            switch (readFrom(reader)) {
                case Request request -> server.handleRequest(senderId, request);
                case Response response -> client.handleResponse(response);
            }
        });
    }

    static DigestMessage readFrom(ByteReader reader) {
        boolean isRequest = reader.readBoolean();
        long requestId = reader.readLong();
        return isRequest
                ? new Request(requestId, DigestRequest.readFrom(reader))
                : new Response(requestId, reader.readList(Response::readDigests), reader.readBoolean());
    }
}
