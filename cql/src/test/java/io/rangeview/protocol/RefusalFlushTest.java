package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class RefusalFlushTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final InFlightUsage usage =
            InFlightUsage.createForNode(LateResponseGuardTest.LIMITS).createForConnection(LateResponseGuardTest.LIMITS);
    private final ResponseQueue queue = new ResponseQueue(channel, usage, () -> {});

    @Test
    void delaysOnlyTheFlushAfterOneWithSeveralRefusals() {
        channel.freezeTime();
        assertThat(isSentAtOnce(1)).isTrue();
        assertThat(isSentAtOnce(2)).isTrue();
        assertThat(isSentAtOnce(0)).isFalse();

        channel.advanceTimeBy(5, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();

        assertThat(channel.releaseOutbound()).isTrue();
        assertThat(isSentAtOnce(0)).isTrue();
    }

    private boolean isSentAtOnce(int refusalCount) {
        for (int count = 0; count < refusalCount; count++) {
            queue.countRefusal();
        }
        queue.appendBytes(new byte[1]);
        channel.runPendingTasks();
        return channel.releaseOutbound();
    }
}
