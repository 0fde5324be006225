package io.rangeview.backup;

import io.rangeview.schema.EncryptionOptions;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A restore drops the {@link EncryptionOptions}. It marks each such table with its job id, from which any node can report that. */
public final class DroppedEncryption {
    private DroppedEncryption() {}

    /** Returns the notice for the job {@code jobId}, or null if it has dropped no option of a table in {@code schema}. */
    public static @Nullable String describeTables(long jobId, Schema schema) {
        List<String> names = schema.listNamedTables().stream()
                .filter(table ->
                        Long.toString(jobId).equals(table.options().get(EncryptionOptions.DROPPING_JOB_OPTION)))
                .map(Table::getQualifiedName)
                .toList();
        return names.isEmpty()
                ? null
                : "Warning: the encryption options of " + String.join(", ", names)
                        + " were dropped, because the nodes and the backup store all values unencrypted";
    }

    static Table dropOptions(Table table, long jobId) {
        List<String> names = EncryptionOptions.listOptionNames(table);
        Map<String, String> options = new TreeMap<>(table.options());
        names.forEach(options::remove);
        options.compute(EncryptionOptions.DROPPING_JOB_OPTION, (_, _) -> names.isEmpty() ? null : Long.toString(jobId));
        return options.equals(table.options()) ? table : table.withOptions(options);
    }
}
