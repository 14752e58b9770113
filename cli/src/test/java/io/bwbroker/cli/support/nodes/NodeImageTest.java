package io.bwbroker.cli.support.nodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.cli.support.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeImageTest {
    @ParameterizedTest
    @CsvSource({
        "auto, 39, -Da=b, false",
        "auto, 40, -Da=b, true",
        "auto, 240, -XX:+UseG1GC, false",
        "auto, 240, -Dbwbroker.test.clockOffsetMs=1, false",
        "image, 3, -Da=b, true",
        "image, 3, -Dbwbroker.test.clockOffsetMs=1, false",
        "jvm, 240, -Da=b, false"
    })
    void selectsTheRuntime(String runtime, int nodeCount, String flag, boolean expectsImage) {
        assertThat(NodeImage.isPreferred(runtime, nodeCount, List.of(flag))).isEqualTo(expectsImage);
    }

    @Test
    void rejectsAnUnknownRuntime() {
        assertThatThrownBy(() -> NodeImage.isPreferred("native", 3, List.of()))
                .isInstanceOf(CommandException.class)
                .hasMessage("BWBROKER_NODE_RUNTIME must be auto, image or jvm, but is native");
    }

    @Test
    void ignoresTheImageOfOtherJars(@TempDir Path home) throws IOException {
        Installation installation = new Installation(home);
        Path jar = Files.createDirectory(home.resolve("lib")).resolve("node.jar");
        Files.writeString(jar, "old");
        Files.createDirectories(installation.getImageDirectory());
        Path executable = Files.createFile(NodeImage.getExecutable(installation));
        assertThat(NodeImage.createCommandPrefix(installation, List.of("-Da=b")))
                .startsWith(executable.toString())
                .endsWith("-Da=b");

        Files.writeString(jar, "changed");

        assertThat(NodeImage.createCommandPrefix(installation, List.of())).isEmpty();
    }
}
