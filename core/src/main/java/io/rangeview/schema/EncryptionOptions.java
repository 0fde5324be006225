package io.rangeview.schema;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Recognizes the table options by which other servers encrypt their files. No node does that, but releases up to 0.5.0 have stored them. */
public final class EncryptionOptions {
    /** Only a restored table has it. Its value is the id of the job that has dropped such options. */
    public static final String DROPPING_JOB_OPTION = "restore_dropped_encryption";

    /** The class names and sub-options of DataStax Enterprise, ScyllaDB and the compressor plugins of Cassandra. */
    private static final Pattern ENCRYPTION_TERM = Pattern.compile(
            "crypt|cipher|secret_?key|key_?provider|key_?file|key_?alias|key_?store|master_?key|kmip|kms|(?<![a-z])aes",
            Pattern.CASE_INSENSITIVE);

    private EncryptionOptions() {}

    /** @param text the option's value as CQL. Only a map can ask for encryption, so a comment can mention it */
    public static boolean requestsEncryption(String text) {
        return text.startsWith("{") && ENCRYPTION_TERM.matcher(text).find();
    }

    public static List<String> listOptionNames(Table table) {
        return table.options().entrySet().stream()
                .filter(option -> requestsEncryption(option.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
