package io.rangeview.codec;

import org.jspecify.annotations.Nullable;

/**
 * The code of an error that reaches its reader only as text: in a CQL {@code Invalid} response, or in a node's {@code untrusted} file.
 * The text ends with the constant's name in brackets, so the wording can change and the names cannot.
 */
public enum ErrorTag {
    /** A paged read of a view must start again from its first page. */
    EXPIRED_PAGE,

    /** The replacement of a row would undo a later edit of one of its lists. */
    OUTDATED_REPLACEMENT,

    /** The cluster removed a node while that was unreachable. */
    REMOVED_IN_ABSENCE,

    /** The readable ranges of a damaged base store could not be copied. */
    UNSALVAGEABLE_BASE_STORE;

    public String tagMessage(String message) {
        return message + " [" + name() + "]";
    }

    public boolean isTagOf(@Nullable String message) {
        return message != null && message.contains(tagMessage(""));
    }
}
