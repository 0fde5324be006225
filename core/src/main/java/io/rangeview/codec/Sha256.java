package io.rangeview.codec;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash for deciding that two byte strings are equal. A client can construct collisions of XXH3 and CRC-32C. */
public final class Sha256 {
    public static final int DIGEST_BYTES = 32;

    /** It is only cloned, because looking up a provider costs as much as hashing 6 KB. */
    private static final MessageDigest PROTOTYPE = createDigest();

    private Sha256() {}

    public static byte[] computeDigest(byte[] bytes) {
        try {
            return ((MessageDigest) PROTOTYPE.clone()).digest(bytes);
        } catch (CloneNotSupportedException _) {
            return createDigest().digest(bytes);
        }
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK has no SHA-256", exception);
        }
    }
}
