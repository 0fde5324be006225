package io.rangeview.architecture.violating.bench;

import io.rangeview.architecture.violating.table.ViolatingReplica;

/** Depends on the server, so that the architecture rules are shown to fail. */
public final class ViolatingClient {
    ViolatingReplica replica;
}
