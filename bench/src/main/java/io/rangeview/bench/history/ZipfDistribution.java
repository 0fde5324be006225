package io.rangeview.bench.history;

/** Maps random bits to a rank in constant time (Vose's alias method). Rank 0 is the most frequent. Immutable. */
public final class ZipfDistribution {
    private final float[] thresholds;
    private final int[] aliases;

    public ZipfDistribution(int rankCount, double exponent) {
        thresholds = new float[rankCount];
        aliases = new int[rankCount];
        double[] weights = computeWeightsWithMeanOne(rankCount, exponent);
        int[] lightRanks = new int[rankCount];
        int[] heavyRanks = new int[rankCount];
        int lightCount = 0;
        int heavyCount = 0;
        for (int rank = 0; rank < rankCount; rank++) {
            aliases[rank] = rank;
            if (weights[rank] < 1) {
                lightRanks[lightCount++] = rank;
            } else {
                heavyRanks[heavyCount++] = rank;
            }
        }
        while (lightCount > 0 && heavyCount > 0) {
            int lightRank = lightRanks[--lightCount];
            int heavyRank = heavyRanks[heavyCount - 1];
            thresholds[lightRank] = (float) weights[lightRank];
            aliases[lightRank] = heavyRank;
            weights[heavyRank] -= 1 - weights[lightRank];
            if (weights[heavyRank] < 1) {
                heavyCount--;
                lightRanks[lightCount++] = heavyRank;
            }
        }
    }

    private static double[] computeWeightsWithMeanOne(int rankCount, double exponent) {
        double[] weights = new double[rankCount];
        double weightSum = 0;
        for (int rank = 0; rank < rankCount; rank++) {
            weights[rank] = Math.pow(rank + 1, -exponent);
            weightSum += weights[rank];
        }
        for (int rank = 0; rank < rankCount; rank++) {
            weights[rank] *= rankCount / weightSum;
        }
        return weights;
    }

    int getRankCount() {
        return aliases.length;
    }

    public int drawRank(long randomBits) {
        int rank = (int) (((randomBits >>> 32) * aliases.length) >>> 32);
        float fraction = (randomBits & 0xFF_FFFF) * 0x1p-24f;
        return fraction < thresholds[rank] ? rank : aliases[rank];
    }
}
