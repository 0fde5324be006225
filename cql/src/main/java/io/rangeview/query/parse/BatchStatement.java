package io.rangeview.query.parse;

import io.rangeview.query.api.BatchKind;
import java.util.List;

/** {@code BEGIN BATCH ... APPLY BATCH}. Its bind markers are numbered across all {@code statements}. */
public record BatchStatement(BatchKind kind, WriteStatement.Using using, List<WriteStatement> statements)
        implements Statement {}
