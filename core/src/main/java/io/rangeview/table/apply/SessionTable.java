package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.RequestException;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of the writes that coordinators may still retry, so that a retry is applied at most once (invariant I1).
 * It is replicated state: it changes only by log entries, and evicts by count, never by time.
 *
 * <p>A part of a logged batch is retried for as long as it takes, so batch sessions are never evicted. There is one for
 * each range that has sent a part here.
 *
 * <p>A driver's resend has another session, so it is recognized by its hash. Only applied writes count: one that changed
 * nothing can be evaluated again.
 */
final class SessionTable implements Encodable {
    private static final int MAX_SESSION_COUNT = 4096;

    /** In order of last use. */
    private final LinkedHashMap<Long, Session> sessions = new LinkedHashMap<>();

    private final LinkedHashMap<Long, Session> batchSessions = new LinkedHashMap<>();
    private final RecentHashes appliedHashes = new RecentHashes();

    private static final class Session {
        final ArrayDeque<WriteOutcome> outcomes = new ArrayDeque<>(2);
        long lowWaterMark;
        long highestSequence = -1;
    }

    /** Returns the outcome of an earlier entry with {@code id}, or null if the write must be applied now. */
    @Nullable
    WriteOutcome findOutcome(WriteId id) {
        Session session = getSessions(id).get(id.sessionId());
        if (session == null || id.sequence() > session.highestSequence) {
            return null;
        }
        if (id.sequence() < session.lowWaterMark && id.isBatchPart()) {
            return new WriteOutcome(id, null);
        }
        if (id.sequence() < session.lowWaterMark) {
            return new WriteOutcome(
                    id, new RequestException(RequestException.Kind.TIMEOUT, "the coordinator abandoned the write"));
        }
        for (WriteOutcome outcome : session.outcomes) {
            if (outcome.id().sequence() == id.sequence()) {
                return outcome;
            }
        }
        return null;
    }

    boolean hasAppliedHash(long resendHash) {
        return appliedHashes.containsHash(resendHash);
    }

    void addOutcome(WriteOutcome outcome) {
        WriteId id = outcome.id();
        if (id.resendHash() != 0 && outcome.failure() == null) {
            appliedHashes.addHash(id.resendHash());
        }
        Session session = getSessions(id).get(id.sessionId());
        if (session == null) {
            session = new Session();
        }
        getSessions(id).putLast(id.sessionId(), session);
        session.highestSequence = Math.max(session.highestSequence, id.sequence());
        session.lowWaterMark = Math.max(session.lowWaterMark, id.lowWaterMark());
        while (!session.outcomes.isEmpty() && session.outcomes.getFirst().id().sequence() < session.lowWaterMark) {
            session.outcomes.removeFirst();
        }
        session.outcomes.addLast(outcome);
        if (sessions.size() > MAX_SESSION_COUNT) {
            sessions.pollFirstEntry();
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writeSessions(sessions, writer);
        writeSessions(batchSessions, writer);
        appliedHashes.writeTo(writer);
    }

    static SessionTable readFrom(ByteReader reader) {
        SessionTable table = new SessionTable();
        readSessions(reader, table.sessions);
        readSessions(reader, table.batchSessions);
        table.appliedHashes.readHashes(reader);
        return table;
    }

    private SequencedMap<Long, Session> getSessions(WriteId id) {
        return id.isBatchPart() ? batchSessions : sessions;
    }

    private static void writeSessions(Map<Long, Session> sessionsById, ByteWriter writer) {
        writer.writeVarLong(sessionsById.size());
        sessionsById.forEach((sessionId, session) -> {
            writer.writeLong(sessionId).writeVarLong(session.lowWaterMark).writeVarLong(session.highestSequence);
            writer.writeList(List.copyOf(session.outcomes), WriteOutcome::writeTo);
        });
    }

    private static void readSessions(ByteReader reader, Map<Long, Session> sessionsById) {
        int sessionCount = reader.readCount();
        for (int index = 0; index < sessionCount; index++) {
            Session session = new Session();
            sessionsById.put(reader.readLong(), session);
            session.lowWaterMark = reader.readVarLong();
            session.highestSequence = reader.readVarLong();
            session.outcomes.addAll(reader.readList(WriteOutcome::readFrom));
        }
    }
}
