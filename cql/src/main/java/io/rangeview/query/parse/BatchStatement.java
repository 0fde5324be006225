package io.rangeview.query.parse;

import java.util.List;

/** {@code BEGIN BATCH ... APPLY BATCH}. Its bind markers are numbered across all {@code statements}. */
public record BatchStatement(boolean isLogged, WriteStatement.Using using, List<WriteStatement> statements)
        implements Statement {}
