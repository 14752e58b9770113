package io.bwbroker.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.support.nodes.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManualLinksIT {
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^)#:]*)(?:#([^)]+))?\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");

    @Test
    void linksOnlyToFilesAndHeadingsOfTheDistribution() throws IOException {
        Path home = Installation.locateCurrent().home();
        List<Path> pages;
        try (Stream<Path> files = Files.walk(home)) {
            pages = files.filter(file -> file.toString().endsWith(".md")).toList();
        }

        assertThat(pages).contains(home.resolve("README.md"));
        for (Path page : pages) {
            for (MatchResult link :
                    RELATIVE_LINK.matcher(Files.readString(page)).results().toList()) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                assertThat(target).as("a link of %s", page).exists();
                if (link.group(2) != null) {
                    assertThat(listAnchors(target))
                            .as("anchors of %s, linked from %s", target, page)
                            .contains(link.group(2));
                }
            }
        }
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return HEADING.matcher(Files.readString(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }
}
