package io.rangeview.raft;

/**
 * What a witness stores for its next start.
 *
 * @param committed a committed entry, with the membership at that entry
 * @param releasableIndex at most the index of {@code committed}. Two full voters have synced the entries up to it
 */
public record WitnessPosition(AppliedPosition committed, long releasableIndex) {}
