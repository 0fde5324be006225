package io.rangeview.backup;

import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.role.Grant;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Removal;
import io.rangeview.schema.Schema;
import io.rangeview.schema.UserType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Release 0.3.0 allowed a user keyspace {@code system_traces}. The system keyspace of that name would hide its tables, so a restore renames it. */
public final class HiddenKeyspace {
    private static final String OLD_NAME = "system_traces";
    private static final String NEW_NAME = "restored_system_traces";

    private HiddenKeyspace() {}

    /** Returns the notice for {@code job}, or null if it cannot have restored a renamed keyspace into {@code schema}. */
    public static @Nullable String describeRename(Job job, Schema schema) {
        BackupOptions options = job.specification().backup();
        boolean mayHaveRenamed = options != null
                && job.getKind() == JobKind.RESTORE
                && job.state() == JobState.DONE
                && !job.specification().isDryRun()
                && options.targetTable() == null
                && (options.table() == null || renameTable(options.table()).startsWith(NEW_NAME + "."))
                && schema.findKeyspace(NEW_NAME) != null;
        return mayHaveRenamed
                ? "A backup's keyspace " + OLD_NAME + " is restored as " + NEW_NAME
                        + ", because a system keyspace now has its name"
                : null;
    }

    static Schema renameKeyspace(Schema source) {
        Keyspace keyspace = source.findKeyspace(OLD_NAME);
        if (keyspace == null) {
            return source;
        }
        Removal content = new Removal(
                        Removal.Cause.DROP_KEYSPACE,
                        new Keyspace(
                                NEW_NAME, keyspace.replication(), keyspace.hasDurableWrites(), keyspace.userTypes()),
                        source.tables(),
                        0)
                .mapTypes(HiddenKeyspace::renameTypes);
        List<Keyspace> keyspaces = new ArrayList<>(source.keyspaces());
        keyspaces.set(keyspaces.indexOf(keyspace), content.keyspace());
        return source.withContent(
                keyspaces,
                content.tables().stream()
                        .map(table -> table.withName(renameKeyspace(table.keyspace()), table.name()))
                        .toList());
    }

    static String renameTable(String qualifiedName) {
        return qualifiedName.startsWith(OLD_NAME + ".")
                ? NEW_NAME + qualifiedName.substring(OLD_NAME.length())
                : qualifiedName;
    }

    static Grant renameGrant(Grant grant) {
        return OLD_NAME.equals(grant.keyspace()) ? new Grant(grant.permission(), NEW_NAME, grant.table()) : grant;
    }

    private static String renameKeyspace(String name) {
        return name.equals(OLD_NAME) ? NEW_NAME : name;
    }

    private static CqlType renameTypes(CqlType type) {
        return RetainedTypes.mapUserTypes(
                type,
                userType -> new UserType(
                        renameKeyspace(userType.keyspace()),
                        userType.name(),
                        userType.fieldNames(),
                        userType.fieldTypes(),
                        userType.isFrozen()));
    }
}
