package io.bwbroker.lab.topology;

import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "topology", description = "Generates and validates topology files.")
public final class TopologyCommand {
    @Command(name = "generate", description = "Writes a generated topology as JSON.")
    void generateTopology(
            @Option(
                            names = "--preset",
                            paramLabel = "NAME",
                            defaultValue = "jelvane",
                            description = "small, medium or jelvane (default).")
                    Preset preset,
            @Option(
                            names = "--seed",
                            paramLabel = "N",
                            defaultValue = "" + Preset.DEFAULT_SEED,
                            description = "Seed of the generator (default: ${DEFAULT-VALUE}).")
                    long seed,
            @Option(names = "--domains", paramLabel = "N", description = "Overrides the preset's number of domains.")
                    @Nullable
                    Integer domainCount,
            @Option(
                            names = "--capacity-factor",
                            paramLabel = "F",
                            defaultValue = "1",
                            description = "Multiplies all capacities; 1 (default) is sized for 140,000 feeds.")
                    double capacityFactor,
            @Option(names = "--output", paramLabel = "FILE", description = "Default: standard output.") @Nullable
                    Path outputFile)
            throws IOException {
        String text = TopologyFile.format(TopologyGenerator.generateFederation(
                domainCount == null ? preset.getDomainCount() : domainCount, seed, capacityFactor));
        if (outputFile == null) {
            System.out.print(text);
        } else {
            Files.writeString(outputFile, text);
        }
    }

    @Command(name = "validate", description = "Checks a topology file and starts nothing.")
    void validateTopology(@Parameters(paramLabel = "FILE") Path file) {
        Federation federation = TopologyFile.read(file);
        System.out.printf(
                "%s is valid: %d domains, %d nodes, %d links, %d sites%n",
                file,
                federation.domains().size(),
                federation.getNodeCount(),
                federation.links().size(),
                federation.sites().size());
    }
}
