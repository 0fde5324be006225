package io.rangeview.query.api;

import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.RoleRequirement;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of one client connection.
 *
 * @param keyspace the keyspace of unqualified table names, or null before {@code USE}
 * @param writerId a non-zero hash of the driver's {@code CLIENT_ID}, else of the client's address
 * @param roleName the role that logged in, or null if none did
 * @param roleId tells that role from later ones of the same name
 * @param isSuperuser whether the client logged in with the cluster's generated credentials, which allow everything
 * @param origin of the request that is being executed
 * @param address the IP address of the client, for the log
 * @param isConnected any thread may call it. A read stops once it is false; a write never does
 * @param hasWaited whether the request has already had a {@link QueryResult.Deferred}
 */
public record ClientState(
        @Nullable String keyspace,
        long writerId,
        @Nullable String roleName,
        long roleId,
        boolean isSuperuser,
        RequestOrigin origin,
        DriverTraits driverTraits,
        String address,
        BooleanSupplier isConnected,
        boolean hasWaited) {

    public ClientState(@Nullable String keyspace, long writerId, @Nullable String roleName) {
        this(
                keyspace,
                writerId,
                roleName,
                0,
                false,
                RequestOrigin.UNKNOWN,
                DriverTraits.UNKNOWN,
                "-",
                () -> true,
                false);
    }

    /** Returns the requirement that this client's role exists and has {@code grant}, or null unless it is a stored role. */
    public @Nullable RoleRequirement createRequirement(@Nullable Grant grant) {
        return roleName == null || isSuperuser ? null : new RoleRequirement(roleName, roleId, grant);
    }

    public ClientState withKeyspace(String newKeyspace) {
        return new ClientState(
                newKeyspace,
                writerId,
                roleName,
                roleId,
                isSuperuser,
                origin,
                driverTraits,
                address,
                isConnected,
                hasWaited);
    }

    public ClientState withAddress(String newAddress) {
        return new ClientState(
                keyspace,
                writerId,
                roleName,
                roleId,
                isSuperuser,
                origin,
                driverTraits,
                newAddress,
                isConnected,
                hasWaited);
    }

    public ClientState withRole(String newRoleName, long newRoleId) {
        return new ClientState(
                keyspace,
                writerId,
                newRoleName,
                newRoleId,
                false,
                origin,
                driverTraits,
                address,
                isConnected,
                hasWaited);
    }

    public ClientState withSuperuser(String superuserName) {
        return new ClientState(
                keyspace, writerId, superuserName, 0, true, origin, driverTraits, address, isConnected, hasWaited);
    }

    public ClientState withOrigin(RequestOrigin newOrigin) {
        return new ClientState(
                keyspace,
                writerId,
                roleName,
                roleId,
                isSuperuser,
                newOrigin,
                driverTraits,
                address,
                isConnected,
                hasWaited);
    }

    public ClientState withConnection(BooleanSupplier newIsConnected) {
        return new ClientState(
                keyspace,
                writerId,
                roleName,
                roleId,
                isSuperuser,
                origin,
                driverTraits,
                address,
                newIsConnected,
                hasWaited);
    }

    public ClientState withDriverTraits(DriverTraits newTraits) {
        return new ClientState(
                keyspace, writerId, roleName, roleId, isSuperuser, origin, newTraits, address, isConnected, hasWaited);
    }

    public ClientState afterWait() {
        return new ClientState(
                keyspace, writerId, roleName, roleId, isSuperuser, origin, driverTraits, address, isConnected, true);
    }
}
