package io.rangeview.bench.differential;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server's answer as lines of text that do not depend on its clock.
 *
 * @param lines the bind variables, the result columns and the rows; or the class of the error
 * @param errorMessage null unless the request failed. It is shown, and never compared
 */
public record Outcome(List<String> lines, @Nullable String errorMessage) {
    public boolean isError() {
        return errorMessage != null;
    }

    /** Returns whether the server refused the request as invalid, rather than failed to execute it. */
    public boolean isRefusal() {
        return lines.equals(List.of(Server.INVALID)) || lines.equals(List.of("SyntaxError"));
    }

    /** Returns whether the server accepted the request and then failed with an internal error. */
    boolean isServerFailure() {
        return isError()
                && List.of("ServerError", "ProtocolError", "ReadFailureException")
                        .contains(lines.getFirst());
    }

    @Override
    public String toString() {
        return isError() ? lines.getFirst() + ": " + errorMessage : String.join("\n", lines);
    }
}
