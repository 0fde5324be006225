package io.rangeview.table.recent;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import java.util.Collections;
import java.util.Comparator;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of the writes that coordinators may still retry, so that a retry is applied at most once (invariant I1).
 * It is replicated state: it changes only by log entries, and evicts by count, never by time.
 *
 * <p>A part of a logged batch is retried for as long as it takes, so batch sessions are never evicted. There is one for
 * each range that has sent a part here.
 *
 * <p>A driver's resend has another session, so it is recognized by its hash. {@link #addOutcome} adds that of an applied
 * write, and {@link ResendCheck#blocksResends} selects the others.
 */
public final class SessionTable implements Encodable {
    private static final int MAX_SESSION_COUNT = 4096;

    private final Long2ObjectHashMap<Session> sessions = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Session> batchSessions = new Long2ObjectHashMap<>();
    private final RecentHashes appliedHashes = new RecentHashes();
    private long outcomeCount;

    /** Returns the outcome of an earlier entry with {@code id}, or null if the write must be applied now. */
    public @Nullable WriteOutcome findOutcome(WriteId id) {
        Session session = getSessions(id).get(id.sessionId());
        return session == null ? null : session.findOutcome(id);
    }

    /** Loads what a write with {@code id} needs, and returns a meaningless value. */
    public long prefetchSession(WriteId id) {
        Session session = sessions.get(id.sessionId());
        return session == null ? 0 : session.prefetchSequences();
    }

    public RecentHashes getAppliedHashes() {
        return appliedHashes;
    }

    public void addOutcome(WriteOutcome outcome) {
        WriteId id = outcome.id();
        if (id.resendHash() != 0 && outcome.failure() == null && outcome.currentRows() == null) {
            appliedHashes.addHash(id.resendHash());
        }
        Session session = getSessions(id).get(id.sessionId());
        if (session == null) {
            if (!id.isBatchPart() && sessions.size() >= MAX_SESSION_COUNT) {
                evictLeastRecentlyUsed();
            }
            session = new Session();
            getSessions(id).put(id.sessionId(), session);
        }
        session.addOutcome(outcome, ++outcomeCount);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writeSessions(sessions, writer.writeVarLong(outcomeCount));
        writeSessions(batchSessions, writer);
        appliedHashes.writeTo(writer);
    }

    public static SessionTable readFrom(ByteReader reader, int formatVersion) {
        SessionTable table = new SessionTable();
        table.outcomeCount = reader.readVarLong();
        readSessions(reader, formatVersion, table.sessions);
        readSessions(reader, formatVersion, table.batchSessions);
        table.appliedHashes.readHashes(reader);
        return table;
    }

    private Long2ObjectHashMap<Session> getSessions(WriteId id) {
        return id.isBatchPart() ? batchSessions : sessions;
    }

    private void evictLeastRecentlyUsed() {
        long oldestId = Collections.min(
                sessions.keySet(),
                Comparator.comparingLong(id -> requireNonNull(sessions.get(id)).getLastUse()));
        sessions.remove(oldestId);
    }

    /** Sorts the sessions, because the order of the map depends on its history. */
    private static void writeSessions(Long2ObjectHashMap<Session> sessionsById, ByteWriter writer) {
        writer.writeList(
                sessionsById.keySet().stream().sorted().toList(),
                (id, output) -> requireNonNull(sessionsById.get(id)).writeTo(output.writeLong(id)));
    }

    private static void readSessions(ByteReader reader, int formatVersion, Long2ObjectHashMap<Session> sessionsById) {
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            sessionsById.put(reader.readLong(), Session.readFrom(reader, formatVersion));
        }
    }
}
