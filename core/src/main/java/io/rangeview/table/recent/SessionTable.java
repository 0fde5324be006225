package io.rangeview.table.recent;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    /**
     * A hash table with linear probing, at most half full, whose length is a power of two. Each session holds its id, so a lookup has
     * two dependent cache misses fewer than in a map.
     */
    private @Nullable Session[] slots = new Session[4];

    private int sessionCount;
    private int batchSessionCount;
    private final RecentHashes appliedHashes = new RecentHashes();
    private long outcomeCount;

    /** Returns the outcome of an earlier entry with {@code id}, or null if the write must be applied now. */
    public @Nullable WriteOutcome findOutcome(WriteId id) {
        Session session = slots[findSlot(id.sessionId())];
        return session == null ? null : session.findOutcome(id);
    }

    /** Loads what a write with {@code id} needs, and returns a meaningless value. */
    public long prefetchSession(WriteId id) {
        Session session = slots[getFirstSlot(id.sessionId())];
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
        Session session = slots[findSlot(id.sessionId())];
        if (session == null) {
            if (!id.isBatchPart() && sessionCount - batchSessionCount >= MAX_SESSION_COUNT) {
                evictLeastRecentlyUsed();
            }
            session = new Session(id.sessionId());
            addSession(session);
        }
        session.addOutcome(outcome, ++outcomeCount);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(outcomeCount);
        // The order of the slots depends on their history.
        List<Session> sessions = listSessions();
        sessions.sort(Comparator.comparingLong(Session::getId));
        writer.writeList(
                sessions.stream().filter(session -> !session.isOfBatches()).toList(), Session::writeTo);
        writer.writeList(sessions.stream().filter(Session::isOfBatches).toList(), Session::writeTo);
        appliedHashes.writeTo(writer);
    }

    public static SessionTable readFrom(ByteReader reader, int formatVersion) {
        SessionTable table = new SessionTable();
        table.outcomeCount = reader.readVarLong();
        reader.readList(input -> Session.readFrom(input, formatVersion)).forEach(table::addSession);
        reader.readList(input -> Session.readFrom(input, formatVersion)).forEach(table::addSession);
        table.appliedHashes.readHashes(reader);
        return table;
    }

    private int getFirstSlot(long sessionId) {
        return (int) ((sessionId * HASH_MULTIPLIER) >>> Integer.SIZE) & (slots.length - 1);
    }

    /** Returns the slot of the session, or the free one that it would take. */
    private int findSlot(long sessionId) {
        int slot = getFirstSlot(sessionId);
        for (Session session = slots[slot]; session != null && session.getId() != sessionId; session = slots[slot]) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private void addSession(Session session) {
        if (2 * (sessionCount + 1) > slots.length) {
            replaceSessions(listSessions(), 2 * slots.length);
        }
        slots[findSlot(session.getId())] = session;
        sessionCount++;
        batchSessionCount += session.isOfBatches() ? 1 : 0;
    }

    private void evictLeastRecentlyUsed() {
        List<Session> sessions = listSessions();
        sessions.remove(sessions.stream()
                .filter(session -> !session.isOfBatches())
                .min(Comparator.comparingLong(Session::getLastUse))
                .orElseThrow());
        replaceSessions(sessions, slots.length);
    }

    private void replaceSessions(List<Session> sessions, int slotCount) {
        slots = new Session[slotCount];
        sessionCount = 0;
        batchSessionCount = 0;
        sessions.forEach(this::addSession);
    }

    private List<Session> listSessions() {
        List<Session> sessions = new ArrayList<>(sessionCount);
        for (Session session : slots) {
            if (session != null) {
                sessions.add(session);
            }
        }
        return sessions;
    }
}
