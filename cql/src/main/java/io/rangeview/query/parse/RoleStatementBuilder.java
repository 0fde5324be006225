package io.rangeview.query.parse;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.query.api.QueryException.createUnsupported;
import static io.rangeview.query.parse.NameBuilder.buildIdentifier;

import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Permission;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.Expression.Literal;
import io.rangeview.query.parse.Expression.LiteralKind;
import io.rangeview.query.parse.RoleStatement.Password;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds a {@link RoleStatement} from a parse tree. No error quotes an option, because it may be a password. */
final class RoleStatementBuilder {
    private static final int MAX_PASSWORD_LENGTH = 1024;
    private static final Literal TRUE = new Literal(LiteralKind.BOOLEAN, "true");
    private static final Map<String, LiteralKind> OPTION_KINDS = Map.of(
            "password",
            LiteralKind.STRING,
            "login",
            LiteralKind.BOOLEAN,
            "superuser",
            LiteralKind.BOOLEAN,
            "priority",
            LiteralKind.STRING);

    private RoleStatementBuilder() {}

    static RoleStatement buildListRoles(CqlParser.ListRolesContext context) {
        if (context.OF() != null) {
            throw createUnsupported("LIST ROLES OF, because no role is granted to another; use LIST ROLES");
        }
        return new RoleStatement.ListRoles();
    }

    static RoleStatement buildCreateRole(CqlParser.CreateRoleContext context) {
        return new RoleStatement.CreateRole(
                buildRoleName(context.roleName()), context.ifNotExists() != null, buildOptions(context.properties()));
    }

    static RoleStatement buildAlterRole(CqlParser.AlterRoleContext context) {
        return new RoleStatement.AlterRole(
                buildRoleName(context.roleName()), context.ifExists() != null, buildOptions(context.properties()));
    }

    static RoleStatement buildDropRole(CqlParser.DropRoleContext context) {
        return new RoleStatement.DropRole(buildRoleName(context.roleName()), context.ifExists() != null);
    }

    static RoleStatement buildChangeGrants(CqlParser.ChangeGrantContext context, ExpressionBuilder expressions) {
        boolean isRevocation = context.REVOKE() != null;
        if (isRevocation != (context.FROM() != null)) {
            throw createInvalid("expected GRANT with TO, or REVOKE with FROM");
        }
        CqlParser.ResourceContext resource = context.resource();
        if (resource == null) {
            throw createUnsupported("granting roles to roles; grant permissions ON KEYSPACE");
        }
        TableName table = resource.tableName() == null ? null : expressions.buildTableName(resource.tableName());
        String keyspace = resource.keyspace == null ? null : buildIdentifier(resource.keyspace);
        Set<Permission> permissions = EnumSet.noneOf(Permission.class);
        for (CqlParser.PermissionContext permission : context.permission()) {
            permissions.addAll(buildPermissions(permission, isRevocation));
        }
        if (resource.KEYSPACES() == null && !isRevocation && permissions.contains(Permission.MONITOR)) {
            throw createInvalid("MONITOR applies to the whole cluster; grant it ON ALL KEYSPACES");
        }
        List<Grant> grants = permissions.stream()
                .map(permission -> table == null
                        ? new Grant(permission, keyspace)
                        : new Grant(permission, table.keyspace(), table.name()))
                .toList();
        return new RoleStatement.ChangeGrants(buildRoleName(context.roleName()), grants, isRevocation);
    }

    private static Set<Permission> buildPermissions(CqlParser.PermissionContext context, boolean isRevocation) {
        String name = context.getStart().getText().toUpperCase(Locale.ROOT);
        return switch (name) {
            case "READ", "SELECT" -> EnumSet.of(Permission.READ);
            case "WRITE", "MODIFY" -> EnumSet.of(Permission.WRITE);
            case "SCHEMA" -> EnumSet.of(Permission.SCHEMA);
            case "MONITOR" -> EnumSet.of(Permission.MONITOR);
            case "ADMIN" -> EnumSet.of(Permission.ADMIN);
            case "ALL" ->
                isRevocation
                        ? EnumSet.allOf(Permission.class)
                        : EnumSet.of(Permission.READ, Permission.WRITE, Permission.SCHEMA);
            default -> throw createUnsupported("permission " + name + "; use SELECT, MODIFY, SCHEMA, MONITOR or ALL");
        };
    }

    private static String buildRoleName(CqlParser.RoleNameContext context) {
        if (context.STRING() == null) {
            return buildIdentifier(context.identifier());
        }
        String name = ExpressionBuilder.unquoteString(context.getText());
        QueryLimits.checkLimit("the length of a role name", name.length(), QueryLimits.MAX_IDENTIFIER_LENGTH);
        if (name.isEmpty() || name.indexOf('\0') >= 0) {
            throw createInvalid("a role name must not be empty or contain U+0000");
        }
        return name;
    }

    private static RoleStatement.Options buildOptions(CqlParser.@Nullable PropertiesContext context) {
        Map<String, Literal> options = new HashMap<>();
        List<CqlParser.PropertyContext> properties = context == null ? List.of() : context.property();
        for (CqlParser.PropertyContext property : properties) {
            String name = buildIdentifier(property.name);
            Literal value = property.constant() == null ? null : ExpressionBuilder.buildLiteral(property.constant());
            if (value == null || value.kind() != OPTION_KINDS.get(name) || options.put(name, value) != null) {
                throw createInvalid(
                        "the options of a role are PASSWORD = 'string', LOGIN = boolean, SUPERUSER = boolean and PRIORITY = 'string', once each");
            }
        }
        return new RoleStatement.Options(
                buildPassword(options.get("password")),
                buildBoolean(options.get("login")),
                buildBoolean(options.get("superuser")),
                parseLowPriority(options.get("priority")));
    }

    private static @Nullable Boolean parseLowPriority(@Nullable Literal literal) {
        if (literal == null) {
            return null;
        }
        return switch (literal.text().toLowerCase(Locale.ROOT)) {
            case "low" -> true;
            case "normal" -> false;
            default -> throw createInvalid("PRIORITY must be 'normal' or 'low'");
        };
    }

    private static @Nullable Boolean buildBoolean(@Nullable Literal literal) {
        return literal == null ? null : TRUE.equals(literal);
    }

    private static @Nullable Password buildPassword(@Nullable Literal literal) {
        if (literal == null) {
            return null;
        }
        String text = literal.text();
        if (text.isEmpty() || text.length() > MAX_PASSWORD_LENGTH || text.indexOf('\0') >= 0) {
            throw createInvalid("a PASSWORD must have 1 to " + MAX_PASSWORD_LENGTH + " characters except U+0000");
        }
        return new Password(text);
    }
}
