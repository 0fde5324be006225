package io.rangeview.admin;

/**
 * Makes one replica the only one of a range that has lost its majority for good. Writes that it had not applied are
 * lost.
 *
 * @param survivor the address of that replica's node
 * @param force whether to accept a range whose majority is reachable
 */
public record RangeOverrideRequest(String survivor, boolean force) {}
