package io.rangeview.query.term;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.parse.Expression;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CollectionType.Kind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.TupleType;
import io.rangeview.schema.UserType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Compiles the literals of collections, tuples and user types. {@code subject} names the literal. */
record CompoundLiterals(TermCompiler compiler, String subject) {
    private static final Term OMITTED_FIELD = new Term.Constant(ScalarType.BLOB, null);

    Term compileLiteral(Expression literal, CqlType type) {
        Kind kind = type instanceof CollectionType collection ? collection.kind() : null;
        List<Term> parts = switch (literal) {
            case Expression.ListLiteral list
            when kind == Kind.LIST -> compileElements(list.elements(), (CollectionType) type);
            case Expression.SetLiteral set
            when kind == Kind.SET || (kind == Kind.MAP && set.elements().isEmpty()) ->
                compileElements(set.elements(), (CollectionType) type);
            case Expression.MapLiteral map
            when kind == Kind.MAP -> compileElements(map.keysAndValues(), (CollectionType) type);
            case Expression.MapLiteral map
            when type instanceof UserType userType -> compileFields(map.keysAndValues(), userType);
            case Expression.Tuple tuple
            when type instanceof TupleType tupleType -> compileComponents(tuple.elements(), tupleType);
            default ->
                throw createInvalid("invalid " + type.getCqlName() + " literal for " + subject + ": got "
                        + describeLiteral(literal));
        };
        return Term.Compound.createTerm(type, parts);
    }

    /** Compiles a literal whose elements determine its type, as in the selector {@code [first, second]}. */
    Term compileUntypedLiteral(Expression literal) {
        List<Expression> elements = switch (literal) {
            case Expression.ListLiteral list -> list.elements();
            case Expression.SetLiteral set -> set.elements();
            case Expression.MapLiteral map -> map.keysAndValues();
            default -> ((Expression.Tuple) literal).elements();
        };
        if (elements.isEmpty()) {
            throw TermCompiler.createAmbiguityError(literal);
        }
        int typeCount = switch (literal) {
            case Expression.Tuple _ -> elements.size();
            case Expression.MapLiteral _ -> 2;
            default -> 1;
        };
        List<Term> parts = new ArrayList<>(elements.size());
        for (Expression element : elements) {
            parts.add(
                    parts.size() < typeCount
                            ? compiler.compileOperand(element, subject)
                            : compiler.compileTerm(
                                    element, parts.get(parts.size() % typeCount).type(), subject));
        }
        List<CqlType> types =
                parts.subList(0, typeCount).stream().map(Term::type).toList();
        CqlType type = switch (literal) {
            case Expression.ListLiteral _ -> new CollectionType(Kind.LIST, types, true);
            case Expression.SetLiteral _ -> new CollectionType(Kind.SET, types, true);
            case Expression.MapLiteral _ -> new CollectionType(Kind.MAP, types, true);
            default -> new TupleType(types);
        };
        return Term.Compound.createTerm(TypeResolver.checkSize(type), parts);
    }

    private List<Term> compileElements(List<Expression> elements, CollectionType type) {
        String keyName = "key(" + subject + ")";
        String valueName = "value(" + subject + ")";
        List<Term> terms = new ArrayList<>(elements.size());
        for (Expression element : elements) {
            boolean isKey = type.kind() == Kind.MAP && terms.size() % 2 == 0;
            terms.add(compiler.compileTerm(element, type.getElementType(terms.size()), isKey ? keyName : valueName));
        }
        return terms;
    }

    private List<Term> compileComponents(List<Expression> elements, TupleType type) {
        if (elements.isEmpty() || elements.size() > type.fieldTypes().size()) {
            throw createInvalid("invalid " + type.getCqlName() + " literal for " + subject + ": got " + elements.size()
                    + " values");
        }
        List<Term> terms = new ArrayList<>(elements.size());
        for (Expression element : elements) {
            terms.add(compiler.compileTerm(
                    element, type.fieldTypes().get(terms.size()), subject + "[" + terms.size() + "]"));
        }
        return terms;
    }

    private List<Term> compileFields(List<Expression> namesAndValues, UserType type) {
        List<Term> terms = new ArrayList<>(Collections.nCopies(type.fieldTypes().size(), OMITTED_FIELD));
        for (int entryIndex = 0; entryIndex < namesAndValues.size(); entryIndex += 2) {
            if (!(namesAndValues.get(entryIndex) instanceof Expression.ColumnName(String name))) {
                throw createInvalid("the keys of the " + type.getCqlName() + " literal for " + subject
                        + " must be field names, without single quotes");
            }
            int index = ValuePart.getFieldIndex(type, name);
            terms.set(
                    index,
                    compiler.compileTerm(
                            namesAndValues.get(entryIndex + 1),
                            type.fieldTypes().get(index),
                            subject + "." + name));
        }
        return terms;
    }

    private static String describeLiteral(Expression literal) {
        return switch (literal) {
            case Expression.ListLiteral _ -> "a list";
            case Expression.SetLiteral _ -> "a set";
            case Expression.MapLiteral _ -> "a map or user type";
            default -> "a tuple";
        };
    }
}
