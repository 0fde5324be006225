package io.rangeview.cluster.metadata;

import io.rangeview.codec.FeatureVersions;

/** Stops a build that is older than a finalized upgrade. The node's data stays intact. */
public final class UnsupportedVersionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnsupportedVersionException(String subject, int requiredVersion, FeatureVersions supportedVersions) {
        super(describeMismatch(subject, requiredVersion, supportedVersions));
    }

    public static String describeMismatch(String subject, int requiredVersion, FeatureVersions supportedVersions) {
        return subject + " requires feature version " + requiredVersion + ", and this release supports "
                + supportedVersions
                + ". A finalized upgrade cannot be rolled back; install the release that the other nodes run";
    }
}
