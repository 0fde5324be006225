package io.rangeview.query.parse;

/** The features that Rangeview omits by design, each with what to use instead. */
public final class UnsupportedFeatures {

    public static final String USER_FUNCTIONS = "user-defined functions and aggregates; compute in the client";
    public static final String TEXT_SEARCH =
            "text search; an index matches whole values, so store the normalized text or a set of its words";

    private UnsupportedFeatures() {}
}
