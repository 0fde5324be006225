package io.rangeview.cluster;

/**
 * The outcome of a {@link MetadataCommand}. A refused command changed nothing.
 *
 * @param message the cause of a refusal, otherwise empty
 * @param jobId the job that the command started, otherwise 0
 */
public record CommandResult(boolean isAccepted, String message, long jobId) {
    public static final CommandResult ACCEPTED = new CommandResult(true, "", 0);
    public static final CommandResult SUPERSEDED = createRefusal(
            "Another attempt of the statement, with the same or a later timestamp, may have been applied; this one was not");

    public static final CommandResult UNAUTHORIZED =
            createRefusal("the role was dropped or lost its permission before the request was applied");

    public static CommandResult createRefusal(String message) {
        return new CommandResult(false, message, 0);
    }
}
