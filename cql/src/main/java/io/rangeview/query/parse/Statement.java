package io.rangeview.query.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax tree of a statement. It is immutable and independent of the schema. */
public sealed interface Statement
        permits Statement.Select,
                Statement.Describe,
                Statement.Use,
                WriteStatement,
                BatchStatement,
                SchemaStatement,
                RoleStatement {

    record Selector(Expression expression, @Nullable String alias) {}

    /**
     * @param readsChanges whether the source is {@code changes(table)}
     * @param selectors empty for {@code *}
     */
    record Select(
            TableName table,
            boolean readsChanges,
            boolean isJson,
            boolean isDistinct,
            List<Selector> selectors,
            List<Relation> relations,
            List<Expression> groupBy,
            List<Ordering> orderings,
            @Nullable Expression partitionLimit,
            @Nullable Expression limit,
            boolean allowsFiltering)
            implements Statement {}

    /**
     * @param keyspace the keyspace that the text names, otherwise null
     * @param name null unless the target is one object in a keyspace or {@link Target#ANY}
     */
    record Describe(
            Target target,
            @Nullable String keyspace,
            @Nullable String name,
            boolean includesInternals) implements Statement {
        /** What is described. */
        public enum Target {
            CLUSTER,
            SCHEMA,
            FULL_SCHEMA,
            KEYSPACES,
            KEYSPACE,
            ONLY_KEYSPACE,
            TABLES,
            TYPES,
            FUNCTIONS,
            AGGREGATES,
            TABLE,
            VIEW,
            TYPE,
            INDEX,
            FUNCTION,
            AGGREGATE,
            /** A keyspace, table or view that is given by its name alone. */
            ANY
        }
    }

    record Use(String keyspace) implements Statement {}
}
