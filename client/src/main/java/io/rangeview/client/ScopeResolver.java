package io.rangeview.client;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.ColumnDefinition;
import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import com.datastax.oss.driver.api.core.session.Session;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import com.datastax.oss.driver.api.core.type.codec.CodecNotFoundException;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import com.datastax.oss.driver.internal.core.data.ValuesHelper;
import com.datastax.oss.driver.internal.core.type.PrimitiveType;
import com.datastax.oss.driver.shaded.guava.common.cache.CacheBuilder;
import com.datastax.oss.driver.shaded.guava.common.cache.CacheLoader;
import com.datastax.oss.driver.shaded.guava.common.cache.LoadingCache;
import com.datastax.oss.driver.shaded.guava.common.hash.Hashing;
import io.rangeview.client.ParsedWrite.Term;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions that a statement writes. The routing key does not suffice: a text statement has none, that of a batch
 * covers only its first write, and an application may set any. Thread-safe.
 */
final class ScopeResolver {
    /** A write with more combinations of {@code IN} terms counts for its whole table. */
    private static final int MAX_PARTITION_COUNT = 1024;

    /** The types whose literals the driver and the server encode alike. A timestamp's default zone differs. */
    private static final Set<DataType> LITERAL_TYPES = Set.of(
            DataTypes.TEXT,
            DataTypes.ASCII,
            DataTypes.TINYINT,
            DataTypes.SMALLINT,
            DataTypes.INT,
            DataTypes.BIGINT,
            DataTypes.VARINT,
            DataTypes.UUID,
            DataTypes.TIMEUUID,
            DataTypes.BLOB,
            DataTypes.BOOLEAN,
            DataTypes.DATE);

    private final Session session;
    private final LoadingCache<PreparedStatement, List<Integer>> keyIndexesByStatement =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ScopeResolver::findKeyIndexes));

    ScopeResolver(Session session) {
        this.session = session;
    }

    WriteScope resolveScope(Statement<?> statement) {
        WriteScope scope = new WriteScope();
        if (statement instanceof BatchStatement) {
            for (BatchableStatement<?> child : (BatchStatement) statement) {
                addStatement(child, scope);
            }
        } else {
            addStatement(statement, scope);
        }
        return scope;
    }

    /** Returns the qualified name of the table, or the name of the keyspace, from which {@code statement} may remove data. */
    Optional<String> findRemovalTarget(Statement<?> statement) {
        ParsedWrite removal = new WriteParser(CqlTokens.getQuery(statement)).parseRemoval();
        if (removal == null) {
            return Optional.empty();
        }
        String table = removal.table.asInternal();
        return findKeyspace(removal, statement)
                .map(keyspace -> keyspace.asInternal() + (table.isEmpty() ? "" : "." + table));
    }

    /** Returns whether {@code statement} may write to {@code target}, which is a result of {@link #findRemovalTarget}. */
    boolean mayWriteTo(Statement<?> statement, String target) {
        if (statement instanceof BatchStatement) {
            return StreamSupport.stream(((BatchStatement) statement).spliterator(), false)
                    .anyMatch(child -> mayWriteTo(child, target));
        }
        int dotIndex = target.indexOf('.');
        String keyspace = dotIndex < 0 ? target : target.substring(0, dotIndex);
        return new WriteParser(CqlTokens.getQuery(statement))
                .parseWrites().stream()
                        .filter(write ->
                                dotIndex < 0 || write.table.asInternal().equals(target.substring(dotIndex + 1)))
                        // The keyspace of an unqualified name can be that of a batch, or an earlier one of the session.
                        .anyMatch(write -> findStatedKeyspace(write, statement)
                                .map(name -> name.asInternal().equals(keyspace))
                                .orElse(true));
    }

    private void addStatement(Statement<?> statement, WriteScope scope) {
        if (statement instanceof BoundStatement && addBoundKey((BoundStatement) statement, scope)) {
            return;
        }
        WriteParser parser = new WriteParser(CqlTokens.getQuery(statement));
        for (ParsedWrite write : parser.parseWrites()) {
            List<Long> keyHashes = hashKeys(write, statement, parser.getMarkerCount());
            if (keyHashes.isEmpty()) {
                scope.addTable(write.table.asInternal());
            }
            keyHashes.forEach(keyHash -> scope.addPartition(write.table.asInternal(), keyHash));
        }
    }

    /** The usual case, which needs no schema metadata. Returns false unless each key column equals one marker. */
    private boolean addBoundKey(BoundStatement statement, WriteScope scope) {
        List<Integer> keyIndexes = keyIndexesByStatement.getUnchecked(statement.getPreparedStatement());
        if (keyIndexes.isEmpty()) {
            return false;
        }
        ColumnDefinitions variables = statement.getPreparedStatement().getVariableDefinitions();
        long keyHash = 0;
        for (int index : keyIndexes) {
            ByteBuffer value = statement.getBytesUnsafe(index);
            if (value == null || !hasOneEncoding(variables.get(index).getType())) {
                return false;
            }
            keyHash = extendHash(keyHash, value);
        }
        scope.addPartition(variables.get(keyIndexes.get(0)).getTable().asInternal(), keyHash);
        return true;
    }

    /**
     * Returns the indexes of the markers that name the statement's only partition, or none. If the server sends no indexes, the
     * driver takes variables that have the names of the key columns, which may be terms of an {@code IN} or any other values.
     */
    private static List<Integer> findKeyIndexes(PreparedStatement statement) {
        WriteParser parser = new WriteParser(statement.getQuery());
        List<ParsedWrite> writes = parser.parseWrites();
        ColumnDefinitions variables = statement.getVariableDefinitions();
        List<Integer> keyIndexes = statement.getPartitionKeyIndices();
        boolean isOnePartition = writes.size() == 1
                && parser.getMarkerCount() == variables.size()
                && keyIndexes.stream()
                        .allMatch(index -> isOnlyTerm(
                                writes.get(0), index, variables.get(index).getName()));
        return isOnePartition ? keyIndexes : List.of();
    }

    /** A variable whose {@code name} is that of no restricted column has its index from the server. */
    private static boolean isOnlyTerm(ParsedWrite write, int markerIndex, CqlIdentifier name) {
        return write.termsByColumn.entrySet().stream()
                .filter(entry -> entry.getKey().equals(name) || !write.termsByColumn.containsKey(name))
                .anyMatch(entry ->
                        entry.getValue().size() == 1 && entry.getValue().get(0).markerIndex == markerIndex);
    }

    /** Returns no hash if any partition of {@code write} is unknown. */
    private List<Long> hashKeys(ParsedWrite write, Statement<?> statement, int markerCount) {
        Optional<TableMetadata> table = findTable(write, statement);
        if (table.isEmpty()) {
            return List.of();
        }
        List<Long> keyHashes = List.of(0L);
        for (ColumnMetadata column : table.get().getPartitionKey()) {
            List<Term> terms = write.termsByColumn.getOrDefault(column.getName(), List.of());
            if (!hasOneEncoding(column.getType()) || (long) terms.size() * keyHashes.size() > MAX_PARTITION_COUNT) {
                return List.of();
            }
            List<Long> extendedHashes = new ArrayList<>();
            for (Term term : terms) {
                ByteBuffer value = encodeTerm(term, column.getType(), statement, markerCount);
                if (value == null) {
                    return List.of();
                }
                keyHashes.forEach(keyHash -> extendedHashes.add(extendHash(keyHash, value)));
            }
            keyHashes = extendedHashes;
        }
        return keyHashes;
    }

    private Optional<TableMetadata> findTable(ParsedWrite write, Statement<?> statement) {
        // The session's keyspace may have changed since the statement was prepared.
        return (statement instanceof BoundStatement
                        ? findStatedKeyspace(write, statement)
                        : findKeyspace(write, statement))
                .flatMap(name -> session.getMetadata().getKeyspace(name))
                .flatMap(metadata -> metadata.getTable(write.table));
    }

    private Optional<CqlIdentifier> findKeyspace(ParsedWrite write, Statement<?> statement) {
        return findStatedKeyspace(write, statement).or(session::getKeyspace);
    }

    /** Returns the keyspace if the statement itself determines it. */
    private static Optional<CqlIdentifier> findStatedKeyspace(ParsedWrite write, Statement<?> statement) {
        CqlIdentifier keyspace = write.keyspace;
        if (keyspace == null && statement instanceof BoundStatement) {
            for (ColumnDefinition variable :
                    ((BoundStatement) statement).getPreparedStatement().getVariableDefinitions()) {
                keyspace = variable.getTable().equals(write.table) ? variable.getKeyspace() : keyspace;
            }
        } else if (keyspace == null) {
            keyspace = statement.getKeyspace();
        }
        return Optional.ofNullable(keyspace);
    }

    /** Returns null if the value is unknown. */
    private @Nullable ByteBuffer encodeTerm(Term term, DataType type, Statement<?> statement, int markerCount) {
        try {
            if (term.literal != null && LITERAL_TYPES.contains(type)) {
                // The application's registry may have its own codecs, which parse other text.
                TypeCodec<Object> codec = CodecRegistry.DEFAULT.codecFor(type);
                return codec.encode(codec.parse(term.literal), ProtocolVersion.V4);
            }
            return term.markerIndex < 0 ? null : findMarkerValue(term, statement, markerCount);
        } catch (IllegalArgumentException | CodecNotFoundException failure) {
            // Either the server accepts another notation, or the request fails with the proper error.
            return null;
        }
    }

    private @Nullable ByteBuffer findMarkerValue(Term marker, Statement<?> statement, int markerCount) {
        if (statement instanceof BoundStatement) {
            List<ByteBuffer> values = ((BoundStatement) statement).getValues();
            return values.size() == markerCount ? values.get(marker.markerIndex) : null;
        }
        List<Object> values = ((SimpleStatement) statement).getPositionalValues();
        Object value = values.size() == markerCount
                ? values.get(marker.markerIndex)
                : marker.markerName == null
                        ? null
                        : ((SimpleStatement) statement).getNamedValues().get(marker.markerName);
        return value == null
                ? null
                : ValuesHelper.encodeToDefaultCqlMapping(
                        value, session.getContext().getCodecRegistry(), ProtocolVersion.V4);
    }

    /** The elements of a set or map are encoded in the order of the application's collection. */
    private static boolean hasOneEncoding(DataType type) {
        if (type instanceof ListType) {
            return hasOneEncoding(((ListType) type).getElementType());
        }
        if (type instanceof TupleType) {
            return ((TupleType) type).getComponentTypes().stream().allMatch(ScopeResolver::hasOneEncoding);
        }
        if (type instanceof UserDefinedType) {
            return ((UserDefinedType) type).getFieldTypes().stream().allMatch(ScopeResolver::hasOneEncoding);
        }
        return type instanceof PrimitiveType;
    }

    private static long extendHash(long keyHash, ByteBuffer value) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(keyHash)
                .putBytes(value.duplicate())
                .hash()
                .asLong();
    }
}
