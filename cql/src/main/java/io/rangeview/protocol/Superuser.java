package io.rangeview.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangeview.cluster.role.PasswordHash;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** The login that may do everything and is not stored in the metadata. A node has either its password or a hash of it. */
public record Superuser(
        String name, @Nullable String password, @Nullable PasswordHash passwordHash) {
    public static Superuser createWithPassword(String name, String password) {
        return new Superuser(name, password, null);
    }

    public static Superuser createWithHash(String name, PasswordHash passwordHash) {
        return new Superuser(name, null, passwordHash);
    }

    /** Returns false if this node has only the hash. */
    boolean matchesClearPassword(String candidate) {
        return password != null && MessageDigest.isEqual(candidate.getBytes(UTF_8), password.getBytes(UTF_8));
    }

    @Override
    public String toString() {
        return "Superuser[name=" + name + "]";
    }
}
