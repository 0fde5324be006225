package io.rangeview.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rangeview.query.parse.ParsedStatement;
import io.rangeview.query.parse.StatementParser;
import io.rangeview.query.plan.Plan;
import io.rangeview.schema.Values;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Holds prepared statements by id, and unprepared statements that have bind markers by text. Each cache is bounded by
 * the estimated heap of its entries. No statement with a password is stored. Thread-safe.
 */
final class StatementCache {
    private static final long MAX_PREPARED_BYTES = 32 << 20;
    private static final long MAX_UNPREPARED_BYTES = 4 << 20;
    private static final int ID_BYTES = 16;

    // Estimates of the heap that a syntax tree and its plan take.
    private static final int ENTRY_BYTES = 1024;
    private static final int BYTES_PER_CHARACTER = 4;
    private static final int BYTES_PER_TOKEN = 128;
    private static final int BYTES_PER_RESULT_COLUMN = 96;

    /** Stands in for the plan's result columns where an entry is weighed before it is planned. */
    private static final int TYPICAL_RESULT_COLUMN_COUNT = 32;

    private record TextKey(String text, @Nullable String clientKeyspace) {}

    private record Entry(CachedStatement statement, int byteCount) {}

    private final Cache<UUID, Entry> preparedStatements = createCache(MAX_PREPARED_BYTES);
    private final Cache<TextKey, Entry> unpreparedStatements = createCache(MAX_UNPREPARED_BYTES);

    /** Parses {@code text} unless it is cached. Only text with markers is likely to recur, so only that is stored. */
    CachedStatement getUnprepared(String text, @Nullable String clientKeyspace, boolean hasValues) {
        if (!hasValues) {
            return new CachedStatement(StatementParser.parseStatement(text, clientKeyspace), null);
        }
        TextKey key = new TextKey(text, clientKeyspace);
        Entry entry = unpreparedStatements.getIfPresent(key);
        if (entry != null) {
            return entry.statement();
        }
        ParsedStatement parsedStatement = StatementParser.parseStatement(text, clientKeyspace);
        CachedStatement statement = new CachedStatement(parsedStatement, null);
        if (!parsedStatement.hasPassword()) {
            unpreparedStatements.put(key, createEntry(text, statement, TYPICAL_RESULT_COLUMN_COUNT));
        }
        return statement;
    }

    /** Stores a statement without a password, and returns its id. */
    byte[] addPrepared(String text, @Nullable String clientKeyspace, ParsedStatement parsedStatement, Plan plan) {
        byte[] id = computeId(text, parsedStatement.usesClientKeyspace() ? clientKeyspace : null);
        CachedStatement statement = new CachedStatement(parsedStatement, plan);
        preparedStatements.put(
                Values.decodeUuid(id),
                createEntry(text, statement, plan.getResultColumns().size()));
        return id;
    }

    @Nullable
    CachedStatement findPrepared(byte[] id) {
        Entry entry = id.length == ID_BYTES ? preparedStatements.getIfPresent(Values.decodeUuid(id)) : null;
        return entry == null ? null : entry.statement();
    }

    private static Entry createEntry(String text, CachedStatement statement, int resultColumnCount) {
        int byteCount = ENTRY_BYTES
                + BYTES_PER_CHARACTER * text.length()
                + BYTES_PER_TOKEN * statement.getParsedStatement().tokenCount()
                + BYTES_PER_RESULT_COLUMN * resultColumnCount;
        return new Entry(statement, byteCount);
    }

    /** The hash is cryptographic so that no client can replace another's statement by a collision. */
    private static byte[] computeId(String text, @Nullable String keyspace) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(Values.encodeText((keyspace == null ? "" : keyspace) + '\0'));
            return Arrays.copyOf(digest.digest(Values.encodeText(text)), ID_BYTES);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK does not provide SHA-256", exception);
        }
    }

    private static <K> Cache<K, Entry> createCache(long maxBytes) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                .<K, Entry>weigher((_, entry) -> entry.byteCount())
                .build();
    }
}
