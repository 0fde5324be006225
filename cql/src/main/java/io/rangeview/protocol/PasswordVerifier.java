package io.rangeview.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangeview.cluster.role.PasswordHash;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Checks passwords against hashes. HTTP Basic repeats a password in every request, and drivers on every connection, so
 * the latest correct passwords are remembered as HMACs under a random key. A changed password has another {@link
 * PasswordHash}, so the old one stops working at once. Thread-safe.
 */
final class PasswordVerifier {
    private static final String MAC_ALGORITHM = "HmacSHA256";
    private static final int MAC_KEY_BYTES = 32;
    private static final int MAX_REMEMBERED_PASSWORDS = 1024;

    private final Map<PasswordHash, byte[]> macsByHash = new ConcurrentHashMap<>();
    private final byte[] macKey = new byte[MAC_KEY_BYTES];

    PasswordVerifier() {
        new SecureRandom().nextBytes(macKey);
    }

    boolean isRemembered(@Nullable PasswordHash hash, String password) {
        byte[] mac = computeMac(password);
        return hash != null && MessageDigest.isEqual(mac, macsByHash.get(hash));
    }

    /** Hashes {@code password}, and remembers it if it matches. A null {@code hash} matches no password. */
    boolean matchesPassword(@Nullable PasswordHash hash, String password) {
        if (hash == null) {
            // Takes as long as a wrong password, so that the delay does not reveal which names exist.
            PasswordHash.create(password, new SecureRandom());
            return false;
        }
        if (!hash.matchesPassword(password)) {
            return false;
        }
        if (macsByHash.size() >= MAX_REMEMBERED_PASSWORDS) {
            macsByHash.clear();
        }
        macsByHash.put(hash, computeMac(password));
        return true;
    }

    private byte[] computeMac(String password) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(macKey, MAC_ALGORITHM));
            return mac.doFinal(password.getBytes(UTF_8));
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK lacks " + MAC_ALGORITHM, exception);
        }
    }
}
