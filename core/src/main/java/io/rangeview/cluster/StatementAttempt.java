package io.rangeview.cluster;

/**
 * One execution of a schema or role statement that has a driver timestamp. It is stored as JSON.
 *
 * @param id a random number, which all commands of the execution share
 * @param textHash the hash of the statement's text without passwords
 */
public record StatementAttempt(long id, long writerId, long textHash, long timestampMicros) {}
