package io.rangeview.query.api;

import io.rangeview.schema.CqlType;

/** A result column or bind variable. All specifications of one statement have the same keyspace and table. */
public record ColumnSpecification(String keyspace, String table, String name, CqlType type) {}
