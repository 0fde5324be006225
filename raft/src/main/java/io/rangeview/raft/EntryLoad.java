package io.rangeview.raft;

/** A leader's request to read entries that have left memory, in order to send them to {@code followerId}. */
public record EntryLoad(long term, long followerId, long firstIndex, long lastIndex, int maxBytes) {}
