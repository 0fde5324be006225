package io.rangeview.query.api;

import java.util.List;

/**
 * What a client learns by preparing a statement.
 *
 * @param id a hash of the text and, if the text has an unqualified name, the client's keyspace
 * @param partitionKeyIndexes the variable of each partition key column, or empty unless each has exactly one
 * @param resultColumns empty unless the statement returns rows
 */
public record PreparedStatement(
        byte[] id,
        List<ColumnSpecification> variables,
        List<Integer> partitionKeyIndexes,
        List<ColumnSpecification> resultColumns) {}
