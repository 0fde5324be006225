package io.rangeview.query.write;

import io.rangeview.query.parse.Relation;
import io.rangeview.query.parse.WriteStatement;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.request.Condition;
import io.rangeview.schema.Column;
import java.util.Comparator;
import java.util.List;

/**
 * A compiled {@code IF} clause.
 *
 * @param comparisons those of regular columns first; empty for {@code IF EXISTS} and {@code IF NOT EXISTS}
 * @param mustExist meaningful only without {@code comparisons}
 */
record ConditionClause(List<Comparison> comparisons, boolean mustExist) {
    static ConditionClause compileClause(WriteStatement.Condition condition, TermCompiler compiler) {
        return switch (condition) {
            case WriteStatement.Condition.Existence existence -> new ConditionClause(List.of(), existence.mustExist());
            case WriteStatement.Condition.Comparisons(List<Relation> relations) ->
                new ConditionClause(
                        relations.stream()
                                .map(relation -> Comparison.compileRelation(relation, compiler))
                                .sorted(Comparator.comparing(
                                        comparison -> comparison.column().isStatic()))
                                .toList(),
                        false);
        };
    }

    /** Returns the compared columns, in the order in which a result lists them. */
    List<Column> getColumns() {
        return comparisons.stream().map(Comparison::column).toList();
    }

    List<Condition> evaluateConditions(Scope scope, List<byte[]> clustering) {
        if (comparisons.isEmpty()) {
            return List.of(new Condition.RowExists(clustering, mustExist));
        }
        return comparisons.stream()
                .map(comparison -> comparison.evaluateCondition(scope, clustering))
                .toList();
    }
}
