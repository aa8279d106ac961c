package io.livemirror.core.libc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SystemErrorsTest {
    /** The simulated disks take their messages from {@link SystemErrors}, so only this test would detect a wrong one. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void recognizesTheErrorOfAFullDevice() {
        assertThatIOException()
                .isThrownBy(() -> Files.write(Path.of("/dev/full"), new byte[1], StandardOpenOption.WRITE))
                .matches(SystemErrors::isOutOfSpace);
        assertThat(SystemErrors.isOutOfSpace(new IOException("Input/output error")))
                .isFalse();
    }
}
