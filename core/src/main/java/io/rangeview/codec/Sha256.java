package io.rangeview.codec;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash for deciding that two byte strings are equal. A client can construct collisions of XXH3 and CRC-32C. */
public final class Sha256 {
    public static final int DIGEST_BYTES = 32;

    private Sha256() {}

    public static byte[] computeDigest(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK has no SHA-256", exception);
        }
    }
}
