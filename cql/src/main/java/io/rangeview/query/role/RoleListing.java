package io.rangeview.query.role;

import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Role;
import io.rangeview.codec.ByteWriter;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryResult;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import java.util.Comparator;
import java.util.List;

/** The result of {@code LIST ROLES}: Cassandra's first three columns, the grants and the priority. */
final class RoleListing {
    static final List<ColumnSpecification> COLUMNS = List.of(
            createColumn("role", ScalarType.TEXT),
            createColumn("super", ScalarType.BOOLEAN),
            createColumn("login", ScalarType.BOOLEAN),
            createColumn("grants", CollectionType.ofList(ScalarType.TEXT)),
            createColumn("priority", ScalarType.TEXT));

    private RoleListing() {}

    static QueryResult buildResult(List<Role> roles) {
        List<byte[]> rows = roles.stream()
                .sorted(Comparator.comparing(Role::name))
                .map(RoleListing::encodeRow)
                .toList();
        return new QueryResult.Rows(COLUMNS, rows.size(), rows, null, List.of());
    }

    private static byte[] encodeRow(Role role) {
        List<byte[]> grants = role.grants().stream()
                .map(Grant::formatGrant)
                .sorted()
                .map(Values::encodeText)
                .toList();
        List<byte[]> values = List.of(
                Values.encodeText(role.name()),
                Values.encodeBoolean(role.isSuperuser()),
                Values.encodeBoolean(!role.isLoginDisabled()),
                Values.encodeElements(grants),
                Values.encodeText(role.hasLowPriority() ? "low" : "normal"));
        ByteWriter writer = new ByteWriter();
        for (byte[] value : values) {
            writer.writeInt(value.length).writeRaw(value);
        }
        return writer.toByteArray();
    }

    private static ColumnSpecification createColumn(String name, CqlType type) {
        return new ColumnSpecification("system_auth", "roles", name, type);
    }
}
