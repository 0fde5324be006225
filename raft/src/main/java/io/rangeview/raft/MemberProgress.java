package io.rangeview.raft;

/** What a leader has heard from one member. Only values reported while verified count toward a majority. */
final class MemberProgress {
    /** A value that only grows, with its highest report overall and its highest report by a verified replica. */
    static final class ReportedValue {
        private long value;
        private long verifiedValue;

        long getValue() {
            return value;
        }

        long getVerifiedValue() {
            return verifiedValue;
        }

        void raiseTo(long newValue, boolean isVerified) {
            value = Math.max(value, newValue);
            if (isVerified) {
                verifiedValue = Math.max(verifiedValue, newValue);
            }
        }

        void lowerTo(long limit) {
            value = Math.min(value, limit);
            verifiedValue = Math.min(verifiedValue, limit);
        }
    }

    final ReportedValue matchIndex = new ReportedValue();
    final ReportedValue round = new ReportedValue();

    /** The leader's tick count at the last acknowledgement, or at the time the member was added. */
    final ReportedValue responseTick = new ReportedValue();

    /** The leader's tick count at the last {@link Message.ExclusionRequest}, or 0. */
    long stoppingTick;

    private boolean isVerified;
    private boolean isEligible;

    MemberProgress(long tickCount) {
        responseTick.raiseTo(tickCount, true);
    }

    boolean isVerified() {
        return isVerified;
    }

    boolean isEligible() {
        return isEligible;
    }

    void handleAcknowledgement(Message.Acknowledgement acknowledgement, long tickCount) {
        isVerified = acknowledgement.isVerified();
        isEligible = acknowledgement.isEligible();
        matchIndex.raiseTo(acknowledgement.durableIndex(), isVerified);
        round.raiseTo(acknowledgement.round(), isVerified);
        responseTick.raiseTo(tickCount, isVerified);
    }
}
