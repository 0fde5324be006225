package io.rangeview.query.api;

import org.jspecify.annotations.Nullable;

/**
 * The state of one client connection.
 *
 * @param keyspace the keyspace of unqualified table names, or null before {@code USE}
 * @param writerId a non-zero hash of the driver's {@code CLIENT_ID}, else of the connection
 * @param roleName the role that logged in, or null if none did
 * @param isSuperuser whether the client logged in with the cluster's generated credentials, which allow everything
 * @param resendingHostHash a hash of the client's address if its driver resends writes after a broken connection, else 0
 */
public record ClientState(
        @Nullable String keyspace,
        long writerId,
        @Nullable String roleName,
        boolean isSuperuser,
        long resendingHostHash) {
    public ClientState(@Nullable String keyspace, long writerId, @Nullable String roleName) {
        this(keyspace, writerId, roleName, false, 0);
    }

    public ClientState withKeyspace(String newKeyspace) {
        return new ClientState(newKeyspace, writerId, roleName, isSuperuser, resendingHostHash);
    }

    public ClientState withRoleName(String newRoleName) {
        return new ClientState(keyspace, writerId, newRoleName, false, resendingHostHash);
    }

    public ClientState withSuperuser(String superuserName) {
        return new ClientState(keyspace, writerId, superuserName, true, resendingHostHash);
    }

    public ClientState withResendingHost(long hostHash) {
        return new ClientState(keyspace, writerId, roleName, isSuperuser, hostHash);
    }
}
