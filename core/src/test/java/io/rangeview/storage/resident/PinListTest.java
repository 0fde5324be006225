package io.rangeview.storage.resident;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.rangeview.storage.resident.StoreState.FlushPeriod;
import io.rangeview.storage.resident.StoreState.Pin;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PinListTest {
    private final FlushPeriod period = new FlushPeriod(1, 0, new AtomicLong());

    @Test
    void matchesAListWhileItGrowsAndShrinks() {
        var random = new SplittableRandom(1);
        List<Pin> expectedPins = new ArrayList<>();
        PinList pins = PinList.createEmpty();
        for (int epoch = 1; epoch <= 4000; epoch++) {
            PinList previousPins = pins;
            List<Pin> previousExpectedPins = List.copyOf(expectedPins);
            if (expectedPins.isEmpty() || random.nextInt(10) < (epoch % 2000 < 1000 ? 7 : 3)) {
                expectedPins.add(createPin(epoch));
                pins = pins.withPin(expectedPins.getLast());
            } else {
                pins = pins.withoutPin(expectedPins.remove(random.nextInt(expectedPins.size())));
            }

            assertThat(pins).isEqualTo(expectedPins);
            assertThat(previousPins).isEqualTo(previousExpectedPins);
            long versionEpoch = random.nextInt(epoch + 2);
            assertThat(pins.findFirstPin(versionEpoch))
                    .isEqualTo(expectedPins.stream()
                            .filter(pin -> pin.epoch() < versionEpoch)
                            .count());
        }
    }

    @Test
    void shortSnapshotDoesNotCopyTheRetainedPins() {
        PinList pins = PinList.createEmpty();
        for (int epoch = 0; epoch < 10_000; epoch++) {
            pins = pins.withPin(createPin(epoch));
        }
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();

        for (int epoch = 10_000; epoch < 11_000; epoch++) {
            Pin pin = createPin(epoch);
            pins = pins.withPin(pin).withoutPin(pin);
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes).isLessThan(1000 * 2000);
        assertThat(pins).hasSize(10_000);
    }

    private Pin createPin(long epoch) {
        return new Pin(epoch, 0, 0, period, false);
    }
}
