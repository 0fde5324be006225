package io.rangeview.query.api;

import org.jspecify.annotations.Nullable;

/**
 * The state of one client connection.
 *
 * @param keyspace the keyspace of unqualified table names, or null before {@code USE}
 * @param writerId a non-zero hash of the driver's {@code CLIENT_ID}, else of the connection
 * @param roleName the role that logged in, or null if none did
 */
public record ClientState(
        @Nullable String keyspace, long writerId, @Nullable String roleName) {
    public ClientState withKeyspace(String newKeyspace) {
        return new ClientState(newKeyspace, writerId, roleName);
    }

    public ClientState withRoleName(String newRoleName) {
        return new ClientState(keyspace, writerId, newRoleName);
    }
}
