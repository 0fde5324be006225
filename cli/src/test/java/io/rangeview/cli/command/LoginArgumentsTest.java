package io.rangeview.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LoginArgumentsTest {
    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE"})
    void ignoresTheByteOrderMarkOfAPasswordFile(Charset charset, @TempDir Path directory) throws IOException {
        var arguments = new LoginArguments();
        arguments.passwordFile = Files.writeString(directory.resolve("password"), "\ufeffpässword\r\n", charset);

        assertThat(arguments.readPassword()).isEqualTo("pässword");
    }
}
