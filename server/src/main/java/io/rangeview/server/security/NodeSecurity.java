package io.rangeview.server.security;

import io.netty.handler.ssl.SslContext;
import io.rangeview.admin.service.AdminServer;
import io.rangeview.transport.netty.TransportOptions;
import java.time.Instant;

/** The TLS contexts and the superuser login of a node that requires credentials. */
public record NodeSecurity(
        TransportOptions.TlsContexts internode,
        SslContext cql,
        AdminServer.Security admin,
        Instant certificateExpiry) {}
