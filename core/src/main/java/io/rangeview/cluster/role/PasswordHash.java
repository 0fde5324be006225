package io.rangeview.cluster.role;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A salted PBKDF2-HMAC-SHA256 hash. Creating or checking one takes about 200 ms, so never do it on an event
 * loop.
 *
 * @param salt Base64
 * @param hash Base64
 */
public record PasswordHash(int iterationCount, String salt, String hash) {
    /** OWASP's recommendation. A stored hash keeps the count that it was created with. */
    private static final int DEFAULT_ITERATION_COUNT = 600_000;

    private static final int SALT_BYTES = 16;
    private static final int HASH_BITS = 256;
    private static final Pattern TEXT_FORM =
            Pattern.compile("pbkdf2-sha256:([1-9]\\d{0,7}):([\\p{Alnum}+/]{22}==):([\\p{Alnum}+/]{43}=)");

    /** Hashes {@code password} with a salt from {@code random}, which should be a {@code SecureRandom}. */
    public static PasswordHash create(String password, RandomGenerator random) {
        byte[] saltBytes = new byte[SALT_BYTES];
        random.nextBytes(saltBytes);
        byte[] hashBytes = computeHash(password, saltBytes, DEFAULT_ITERATION_COUNT);
        Base64.Encoder encoder = Base64.getEncoder();
        return new PasswordHash(
                DEFAULT_ITERATION_COUNT, encoder.encodeToString(saltBytes), encoder.encodeToString(hashBytes));
    }

    /** Returns the hash that {@link #formatText} has written, or null if {@code text} has another form. */
    public static @Nullable PasswordHash parseText(String text) {
        Matcher matcher = TEXT_FORM.matcher(text);
        return matcher.matches()
                ? new PasswordHash(Integer.parseInt(matcher.group(1)), matcher.group(2), matcher.group(3))
                : null;
    }

    public String formatText() {
        return "pbkdf2-sha256:" + iterationCount + ":" + salt + ":" + hash;
    }

    public boolean matchesPassword(String password) {
        Base64.Decoder decoder = Base64.getDecoder();
        return MessageDigest.isEqual(decoder.decode(hash), computeHash(password, decoder.decode(salt), iterationCount));
    }

    /** Keeps the salt and the hash out of logs. */
    @Override
    public String toString() {
        return "PasswordHash[redacted]";
    }

    private static byte[] computeHash(String password, byte[] saltBytes, int iterationCount) {
        try {
            PBEKeySpec specification = new PBEKeySpec(password.toCharArray(), saltBytes, iterationCount, HASH_BITS);
            return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(specification)
                    .getEncoded();
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK does not provide PBKDF2WithHmacSHA256", exception);
        }
    }
}
