package io.rangeview.protocol;

import io.rangeview.coordinator.Database;
import io.rangeview.query.log.AuditLog;

/** What all connections of one server share. Every component is thread-safe. */
record ServerContext(
        CqlServerOptions options,
        Database database,
        StatementDispatcher statements,

        Authenticator authenticator,
        AuditLog auditLog,
        ConnectionRegistry connections,
        ClientOffsetCache clientOffsets,
        VersionProbes versionProbes,
        Challenges challenges,
        SettledSchema settledSchema,
        InFlightUsage nodeUsage,
        ResponseMemory responseMemory,
        BufferEviction segmentEviction,
        ClientActivity activity,
        ErrorCounters errors,
        RequestDecoder decoder) {}
