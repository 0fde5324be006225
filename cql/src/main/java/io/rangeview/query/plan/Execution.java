package io.rangeview.query.plan;

import io.rangeview.coordinator.Database;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.term.Scope;
import io.rangeview.runtime.Clock;
import java.util.concurrent.Executor;

/**
 * The inputs of one execution of a {@link Plan}.
 *
 * @param schemaVersion the version that the plan was made for
 * @param scope the validated values of the plan's variables
 * @param functionExecutor evaluates selectors that have functions
 */
public record Execution(
        Database database,
        Clock clock,
        long schemaVersion,
        Scope scope,
        QueryOptions options,
        ClientState client,
        ResultMemory resultMemory,
        Executor functionExecutor) {}
