package io.bwbroker.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.support.nodes.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManualLinksIT {
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^)#:]+)[)#]");

    @Test
    void linksOnlyToFilesOfTheDistribution() throws IOException {
        Path home = Installation.locateCurrent().home();
        List<Path> pages;
        try (Stream<Path> files = Files.walk(home)) {
            pages = files.filter(file -> file.toString().endsWith(".md")).toList();
        }

        assertThat(pages).contains(home.resolve("README.md"));
        for (Path page : pages) {
            assertThat(RELATIVE_LINK.matcher(Files.readString(page)).results())
                    .as("links of %s", page)
                    .map(link -> page.resolveSibling(link.group(1)))
                    .allMatch(Files::exists);
        }
    }
}
