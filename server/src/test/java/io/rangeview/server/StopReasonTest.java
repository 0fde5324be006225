package io.rangeview.server;

import static io.rangeview.server.StopReason.classifyFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.FileErrors;
import io.rangeview.storage.StorageException;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class StopReasonTest {
    @Test
    void distrustsTheDataAfterCorruptionAnywhereInTheCauses() {
        assertThat(classifyFailure(new CompletionException(new CorruptionException("bad checksum"))))
                .isEqualTo(new StopReason.UntrustedData("bad checksum"));
    }

    @Test
    void keepsTheDataWhenTheDiskIsFull() {
        IOException cause = new IOException("No space left on device");
        assertThat(classifyFailure(new CorruptionException("truncated", cause)))
                .isInstanceOf(StopReason.FullDisk.class);
    }

    @Test
    void keepsTheDataAfterAnyOtherFailure() {
        assertThat(classifyFailure(new StorageException("Too many open files"))).isInstanceOf(StopReason.Failure.class);
    }

    @Test
    void aReadErrorIsNoDamageYet() {
        var failure = FileErrors.translateReadFailure("unreadable", new IOException("Input/output error"), null, null);

        assertThat(classifyFailure(failure)).isInstanceOf(StopReason.ReadError.class);
    }
}
