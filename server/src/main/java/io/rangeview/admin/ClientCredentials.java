package io.rangeview.admin;

import javax.net.ssl.SSLContext;

/**
 * What a client needs for the admin API or CQL of a cluster that requires credentials.
 *
 * @param sslContext trusts the cluster's certificate authority only
 */
public record ClientCredentials(SSLContext sslContext, String userName, String password) {
    @Override
    public String toString() {
        return "ClientCredentials[userName=" + userName + "]";
    }
}
