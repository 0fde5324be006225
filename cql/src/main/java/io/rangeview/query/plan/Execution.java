package io.rangeview.query.plan;

import io.rangeview.coordinator.Database;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.term.Scope;
import io.rangeview.runtime.Clock;

/**
 * The inputs of one execution of a {@link Plan}.
 *
 * @param schemaVersion the version that the plan was made for
 * @param scope the validated values of the plan's variables
 */
public record Execution(
        Database database,
        Clock clock,
        long schemaVersion,
        Scope scope,
        QueryOptions options,
        ClientState client,
        ResultMemory resultMemory) {}
