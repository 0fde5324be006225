package io.rangeview.bench.history;

/**
 * One client's part of a run. It writes and checks the rows whose number modulo {@code clientCount} is {@code
 * clientIndex}. All clients share the tables and the view keys.
 */
public record ClientShare(int clientIndex, int clientCount) {
    public static final ClientShare ALL = new ClientShare(0, 1);
    public static final int MAX_CLIENT_COUNT = 256;

    public ClientShare {
        if (clientCount < 1 || clientCount > MAX_CLIENT_COUNT) {
            throw new IllegalArgumentException(
                    "clientCount must be in 1.." + MAX_CLIENT_COUNT + ", got " + clientCount);
        }
        if (clientIndex < 0 || clientIndex >= clientCount) {
            throw new IllegalArgumentException(
                    "clientIndex must be in 0.." + (clientCount - 1) + ", got " + clientIndex);
        }
    }

    /** Returns whether this client owns item {@code number}. A negative number is malformed, and every client owns it. */
    public boolean ownsNumber(int number) {
        return number < 0 || number % clientCount == clientIndex;
    }

    /** Returns the number of this client's item at {@code index}. */
    public int getNumber(int index) {
        return Math.toIntExact((long) index * clientCount + clientIndex);
    }

    int getIndex(int number) {
        return number / clientCount;
    }

    /** Returns how many of the numbers below {@code totalCount} this client owns. */
    public int countOwnedNumbers(int totalCount) {
        return Math.ceilDiv(totalCount - clientIndex, clientCount);
    }
}
