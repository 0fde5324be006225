package io.rangeview.cluster.time;

/**
 * What some nodes have stated about one writer in one round of queries. It assumes nothing about the offsets of their clocks or the
 * writer's, and stays true until a cluster time steps back, because a later arrival follows the start of the round.
 *
 * @param startMicros at most what any of their clocks has shown from the start of the round on
 * @param clientMicros the highest {@link ArrivalLog#computeClientMicros}
 * @param retentionMicros the least {@link ArrivalLog#computeRetentionMicros}
 */
public record ArrivalBound(long startMicros, long clientMicros, long retentionMicros) {
    /** @param roundTripMicros from the start of the round to the receipt of the reply */
    public static ArrivalBound fromReply(
            long clusterMicros, long clientMicros, long retentionMicros, long roundTripMicros) {
        return new ArrivalBound(clusterMicros - addDrift(roundTripMicros), clientMicros, retentionMicros);
    }

    public ArrivalBound mergeBound(ArrivalBound other) {
        return new ArrivalBound(
                Math.min(startMicros, other.startMicros),
                Math.max(clientMicros, other.clientMicros),
                Math.min(retentionMicros, other.retentionMicros));
    }

    /**
     * Returns a time that precedes, on every node's clock, the arrival of each write of the writer with at least {@code timestampMicros}.
     *
     * @param knownMicros such a time, which excludes the arrivals that a node no longer retains
     */
    public long computeEarliestMicros(long timestampMicros, long knownMicros) {
        if (startMicros - knownMicros > retentionMicros / 2) {
            return knownMicros;
        }
        long ageMicros =
                Math.clamp(clientMicros - ArrivalLog.clampTimestamp(timestampMicros), 0, ArrivalLog.GENERATION_MICROS);
        return Math.max(knownMicros, startMicros - addDrift(ageMicros));
    }

    /** One clock may be slow by an eighth, and the other fast by as much. */
    private static long addDrift(long durationMicros) {
        return Math.ceilDiv(9 * durationMicros, 7);
    }
}
