package io.bwbroker.cli.support.nodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.cli.support.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeImageTest {
    @TempDir
    private Path home;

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
    void ignoresTheImageOfOtherJars() throws IOException {
        Path jar = Files.createDirectory(home.resolve("lib")).resolve("node.jar");
        Files.writeString(jar, "old");
        Path executable = createExecutable();
        assertThat(selectImage().orElseThrow().createCommand(Path.of("node.json")))
                .startsWith(executable.toString())
                .endsWith("node.json");

        FileTime modificationTime = Files.getLastModifiedTime(jar);
        Files.writeString(jar, "new");
        Files.setLastModifiedTime(jar, modificationTime);

        assertThat(selectImage()).isEmpty();
    }

    @Test
    void selectsTheImageOfAMovedInstallationWithNewTimestamps(@TempDir Path otherDirectory) throws IOException {
        Path jar = Files.writeString(Files.createDirectory(home.resolve("lib")).resolve("node.jar"), "content");
        Path executable = home.relativize(createExecutable());

        Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
        home = Files.move(home, otherDirectory.resolve("moved"));

        assertThat(selectImage().orElseThrow().createCommand(Path.of("node.json")))
                .startsWith(home.resolve(executable).toString());
    }

    private Path createExecutable() throws IOException {
        Installation installation = new Installation(home);
        Files.createDirectories(installation.getImageDirectory());
        return Files.createFile(NodeImage.getExecutable(installation));
    }

    private Optional<NodeImage> selectImage() {
        return NodeImage.select(new Installation(home), 240);
    }
}
