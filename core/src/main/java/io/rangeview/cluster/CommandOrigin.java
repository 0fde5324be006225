package io.rangeview.cluster;

import io.rangeview.cluster.role.RoleRequirement;
import org.jspecify.annotations.Nullable;

/**
 * The client request behind a {@link MetadataCommand}.
 *
 * @param attempt null without a driver timestamp
 * @param requirement null unless a stored role sent the request
 */
public record CommandOrigin(
        @Nullable StatementAttempt attempt, @Nullable RoleRequirement requirement) {
    public static final CommandOrigin INTERNAL = new CommandOrigin(null, null);

    public MetadataCommand wrapCommand(MetadataCommand command) {
        MetadataCommand statement = attempt == null ? command : new MetadataCommand.RunStatement(attempt, command);
        return requirement == null ? statement : new MetadataCommand.RunAsRole(requirement, statement);
    }
}
