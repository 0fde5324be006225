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
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of the writes that coordinators may still retry, so that a retry is applied at most once (invariant I1).
 * It is replicated state: it changes only by log entries, and evicts by count, never by time.
 */
final class SessionTable implements Encodable {
    private static final int MAX_SESSION_COUNT = 4096;

    /** In order of last use. */
    private final LinkedHashMap<Long, Session> sessions = new LinkedHashMap<>();

    private static final class Session {
        final ArrayDeque<WriteOutcome> outcomes = new ArrayDeque<>(2);
        long lowWaterMark;
        long highestSequence = -1;
    }

    /** Returns the outcome of an earlier entry with {@code id}, or null if the write must be applied now. */
    @Nullable
    WriteOutcome findOutcome(WriteId id) {
        Session session = sessions.get(id.sessionId());
        if (session == null || id.sequence() > session.highestSequence) {
            return null;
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

    void addOutcome(WriteOutcome outcome) {
        WriteId id = outcome.id();
        Session session = sessions.get(id.sessionId());
        if (session == null) {
            session = new Session();
        }
        sessions.putLast(id.sessionId(), session);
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
        writer.writeVarLong(sessions.size());
        sessions.forEach((sessionId, session) -> {
            writer.writeLong(sessionId).writeVarLong(session.lowWaterMark).writeVarLong(session.highestSequence);
            writer.writeList(List.copyOf(session.outcomes), WriteOutcome::writeTo);
        });
    }

    static SessionTable readFrom(ByteReader reader) {
        SessionTable table = new SessionTable();
        int sessionCount = reader.readCount();
        for (int index = 0; index < sessionCount; index++) {
            Session session = new Session();
            table.sessions.put(reader.readLong(), session);
            session.lowWaterMark = reader.readVarLong();
            session.highestSequence = reader.readVarLong();
            session.outcomes.addAll(reader.readList(WriteOutcome::readFrom));
        }
        return table;
    }
}
