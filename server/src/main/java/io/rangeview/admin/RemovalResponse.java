package io.rangeview.admin;

/**
 * The response to the removal of a node.
 *
 * @param nodeId the member that is leaving. Its address has several spellings, and another member may share it
 */
public record RemovalResponse(String message, long nodeId) {}
