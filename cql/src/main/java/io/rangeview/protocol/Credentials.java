package io.rangeview.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A login name and its password. */
public record Credentials(String name, String password) {

    /** Parses a SASL PLAIN token, {@code [authorization id] 0x00 [name] 0x00 [password]}, or returns null. */
    static @Nullable Credentials parseSaslPlain(@Nullable ByteBuffer token) {
        if (token == null) {
            return null;
        }
        String[] fields =
                StandardCharsets.UTF_8.decode(token.duplicate()).toString().split("\0", -1);
        if (fields.length != 3 || !(fields[0].isEmpty() || fields[0].equals(fields[1]))) {
            return null;
        }
        return new Credentials(fields[1], fields[2]);
    }

    /** Keeps the password out of logs. */
    @Override
    public String toString() {
        return "Credentials[name=" + name + "]";
    }
}
