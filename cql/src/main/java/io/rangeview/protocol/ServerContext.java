package io.rangeview.protocol;

import io.rangeview.coordinator.Database;
import io.rangeview.protocol.codec.FrameCompression;

/** What all connections of one server share. Every component is thread-safe. */
record ServerContext(
        CqlServerOptions options,
        Database database,
        StatementDispatcher statements,
        Authenticator authenticator,
        ConnectionRegistry connections,
        InFlightUsage nodeUsage,
        ErrorCounters errors,
        RequestDecoder decoder,
        ResponseEncoder encoder,
        FrameCompression compression) {}
