package io.rangeview.view.gate;

/**
 * The status of one shard's segments of a view range, for admission control. Base ranges without a leader are left out. While no proof is
 * late, or the view is being built, both components are the status of all segments.
 *
 * @param median the worst status that more than half of the base ranges have or exceed
 * @param worst the worst status of the base ranges that have two replicas which are not slow
 */
public record GateSample(GateStatus median, GateStatus worst) {}
