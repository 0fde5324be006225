/**
 * {@code DESCRIBE}: the schema as the CQL statements that create it.
 *
 * <p>The result has Cassandra's columns {@code keyspace_name}, {@code type}, {@code name} and, except in lists,
 * {@code create_statement}, and is always one page. Executed in order, the statements of {@code DESCRIBE SCHEMA} create
 * an equal schema. They have only the options that were set; {@code system_schema.tables} and
 * {@code system_schema.views} show Cassandra's defaults for the others. Every role can describe everything.
 * {@code WITH INTERNALS} is accepted and adds nothing.
 */
@NullMarked
package io.rangeview.query.describe;

import org.jspecify.annotations.NullMarked;
