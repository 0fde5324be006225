package io.rangeview.query.read;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.term.Term;
import io.rangeview.table.ReadRequest;
import java.util.List;

/**
 * The compiled selectors of a {@code SELECT}.
 *
 * @param inputs the distinct values to read from each row
 * @param outputs a term over {@code inputs} for each result column; for an aggregate, the term whose non-null values
 *     it counts
 * @param isPassThrough whether the result rows are the rows that were read, so that they need no decoding
 */
record Selection(
        List<ColumnSpecification> columns,
        List<ReadRequest.Selector> inputs,
        List<Term> outputs,
        boolean isAggregate,
        boolean isPassThrough) {}
