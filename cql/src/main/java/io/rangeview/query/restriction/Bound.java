package io.rangeview.query.restriction;

import io.rangeview.query.term.Term;
import io.rangeview.schema.Column;
import java.util.List;

/** One end of a slice over consecutive clustering columns, or over tokens, for which {@code columns} is empty. */
record Bound(List<Column> columns, List<Term> terms, boolean isInclusive) {}
