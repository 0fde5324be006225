package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.codec.Json;
import io.rangeview.codec.RecordedVersions;
import io.rangeview.simulation.SimulatedTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node of this build must run beside the builds that {@code scripts/record-version} recorded. CONTRIBUTING.md says what to do after a failure. */
final class RecordedVersionTest {
    private static final String ADVICE =
            "needs a new feature version, or scripts/record-version if this one is unreleased";

    static List<Integer> listVersions() {
        return RecordedVersions.listVersions();
    }

    @ParameterizedTest
    @MethodSource("listVersions")
    void valuesKeepTheirEncodingAndMeaning(int version) throws IOException {
        List<ValueSample> samples = readRecording(version).values();
        assertThat(samples).isNotEmpty();
        for (ValueSample expected : samples) {
            ValueSample actual = expected.decodeAndEncode();
            assertThat(actual.bytes())
                    .as("a change to %s %s", expected.decoderName(), ADVICE)
                    .isEqualTo(expected.bytes());
            // Renaming a field changes no encoding.
            actual.fields().keySet().retainAll(expected.fields().keySet());
            assertThat(expected.fields())
                    .as("a change to %s %s", expected.decoderName(), ADVICE)
                    .containsAllEntriesOf(actual.fields());
        }
    }

    @ParameterizedTest
    @MethodSource("listVersions")
    void handlersReadEachMessageCompletely(int version) throws IOException {
        SimulatedTransport receiver = VersionRecording.createReceiver();

        assertThat(readRecording(version).messages())
                .isNotEmpty()
                .filteredOn(sample -> !sample.isReadCompletely(receiver))
                .extracting(VersionRecording.MessageSample::channel)
                .as("a change to the messages of these channels %s", ADVICE)
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listVersions")
    void metadataEntriesKeepTheirResults(int version) throws IOException {
        assertThat(readRecording(version).metadataLogs())
                .isNotEmpty()
                .extracting(log -> Arrays.mismatch(
                        log.replayEntries().toArray(), log.checksums().toArray()))
                .as("index of the first entry of each log with another state; such a change %s", ADVICE)
                .containsOnly(-1);
    }

    @Test
    void latestVersionHasExactlyTheRecordedFieldsAndTypes() throws IOException {
        VersionRecording recording = readRecording(FeatureVersions.SUPPORTED.latest());

        assertThat(VersionRecording.listDeclarations(recording.values()))
                .as("a new field, type or constant %s", ADVICE)
                .containsExactlyInAnyOrderElementsOf(recording.declarations());
    }

    private static VersionRecording readRecording(int version) throws IOException {
        try (var input = new GZIPInputStream(
                Files.newInputStream(RecordedVersions.getFile(version, VersionRecording.FILE_NAME)))) {
            return Json.decode(input.readAllBytes(), VersionRecording.class);
        }
    }
}
