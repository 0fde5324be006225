package io.rangeview.replication;

import io.rangeview.codec.DecodingException;
import io.rangeview.raft.Membership;

/** Decodes memberships with the error type of the other decoders, which the Raft module does not know. */
public final class Memberships {
    private Memberships() {}

    /** @throws DecodingException if {@code bytes} are malformed */
    public static Membership decodeMembership(byte[] bytes) {
        try {
            return Membership.fromBytes(bytes);
        } catch (IllegalArgumentException exception) {
            throw new DecodingException(String.valueOf(exception.getMessage()));
        }
    }
}
