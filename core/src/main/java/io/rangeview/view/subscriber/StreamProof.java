package io.rangeview.view.subscriber;

import io.rangeview.view.stream.ProbeStamp;

/** The latest stamp that one stream has proven. The subscriptions that it covers share it, so a proof updates them all at once. */
final class StreamProof {
    private ProbeStamp stamp;

    StreamProof(ProbeStamp stamp) {
        this.stamp = stamp;
    }

    ProbeStamp getStamp() {
        return stamp;
    }

    void setStamp(ProbeStamp newStamp) {
        stamp = newStamp;
    }
}
