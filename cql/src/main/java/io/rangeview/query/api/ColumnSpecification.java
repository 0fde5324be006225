package io.rangeview.query.api;

import io.rangeview.schema.CqlType;

/** A result column or bind variable. Only the variables of a batch can differ in keyspace and table. */
public record ColumnSpecification(String keyspace, String table, String name, CqlType type) {}
