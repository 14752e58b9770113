package io.bwbroker.lab.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.DocumentFile;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyFileTest {
    private static final String YAML = """
            customers: [{id: jelvane}]
            domains:
              - id: d01
                nodes: 3
                pricing: &shared {setup_fee_micros: 5, micros_per_gbps_hour: 12}
                admission: {max_request_mbps: 8000, denied_origins: [d02]}
                refund_tiers: [{min_notice_s: 0, refund_percent: 50}]
              - {id: d02, nodes: 1, pricing: *shared}
              - id: d03
                nodes: 7
                pricing:
                  setup_fee_micros: 0
                  micros_per_gbps_hour: 0
                  time_zone: Europe/Paris
                  rates: [{neighbour: d01, from: "18:00", to: "23:00", micros_per_gbps_hour: 9}]
            links:
              - {id: l001, a: d01, b: d02, owner: d01, capacity_mbps: 400000, one_way: true}
            sites:
              - {id: stadium-001, domain: d01, capacity_mbps: 2000}
            """;

    @TempDir
    Path directory;

    @Test
    void readsYamlWithAliasesAndDefaults() {
        Federation federation = TopologyFile.parse("t.yaml", YAML);

        assertThat(federation.currency()).isEqualTo("USD");
        assertThat(federation.domains().get(1).terms().getPricing().getMicrosPerGbpsHour())
                .isEqualTo(12);
        assertThat(federation.domains().get(1).terms().getAdmission().hasMaxRequestMbps())
                .isFalse();
        assertThat(federation.links()).containsExactly(new Federation.Link("l001", "d01", "d02", "d01", 400_000, true));
    }

    @Test
    void readsJsonWithAByteOrderMark() throws IOException {
        Federation federation = TopologyFile.parse("t.yaml", YAML);
        Path file = Files.writeString(directory.resolve("t"), "\uFEFF" + TopologyFile.format(federation));

        assertThat(TopologyFile.read(file)).isEqualTo(federation);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id: d03             | id: d01               | domains[2] (d01)                | duplicate ID d01
            id: d03             | id: ../d03            | domains[2].id                   | start with a letter or digit
            id: d03             | id: 3                 | domains[2].id                   | must be a string
            id: stadium-001     | id: l001              | sites[0] (l001)                 | already used by links[0]
            {id: jelvane}       | {id: a}, {id: a}      | customers[1] (a)                | duplicate ID a
            domain: d01         | domain: d09           | sites[0] (stadium-001).domain   | unknown domain d09
            b: d02              | b: d09                | links[0] (l001).b               | unknown domain d09
            b: d02              | b: d01                | links[0] (l001)                 | must be different domains
            owner: d01          | owner: d03            | links[0] (l001).owner           | must be an end of the link
            owner: d01,         | ''                    | links[0] (l001).owner           | is required
            400000              | -1                    | links[0] (l001).capacity_mbps   | but is -1
            400000              | 1.5                   | links[0] (l001).capacity_mbps   | must be an integer
            400000              | '"400000"'            | links[0] (l001).capacity_mbps   | must be an integer
            400000              | 99999999999999999999  | links[0] (l001).capacity_mbps   | must be from 0
            one_way: true       | oneway: true          | links[0] (l001).oneway          | is not a known field
            one_way: true       | delay_us: -1          | links[0] (l001)                 | delay_us
            one_way: true       | risk_groups: [a, a]   | links[0] (l001)                 | a occurs twice
            one_way: true       | risk_groups: sea      | links[0] (l001).risk_groups     | must be an array
            nodes: 3            | nodes: 0              | domains[0] (d01).nodes          | from 1 to 7
            nodes: 7            | nodes: 8              | domains[2] (d03).nodes          | from 1 to 7
            nodes: 1,           | nodes: 1, nodes: 2,   | line 8                          | Duplicate field
            fee_micros: 5       | fee_micros: -5        | domains[0] (d01)                | pricing.setup_fee_micros
            setup_fee_micros: 5,| ''                    | domains[0] (d01).pricing        | setup_fee_micros: is required
            max_request_mbps    | max_mbps              | domains[0] (d01)                | admission.max_mbps
            [d02]               | [d09]                 | admission.denied_origins[0]     | unknown domain d09
            neighbour: d01      | neighbour: d09        | pricing.rates[0].neighbour      | unknown domain d09
            refund_percent: 50  | refund_percent: 101   | domains[0] (d01)                | refund_percent
            Europe/Paris        | Europe/Nowhere        | domains[2] (d03)                | time_zone
            *shared             | *missing              | line                            | missing
            """)
    void errorNamesTheFileTheEntryAndTheCause(String valid, String invalid, String entry, String cause) {
        assertThat(YAML).containsOnlyOnce(valid);
        assertThatThrownBy(() -> TopologyFile.parse("t.yaml", YAML.replace(valid, invalid)))
                .isInstanceOf(CommandException.class)
                .hasMessageStartingWith("t.yaml: ")
                .hasMessageContainingAll(entry, cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            t.json | ' '                  | is empty
            t.json | {"domains": [        | not valid JSON
            t.json | {} {}                | content after
            t.json | {"a": 1, "a": 2}     | Duplicate field
            t.json | [[[[[[[[[[[[[[[[[[[[ | nesting depth
            t.json | []                   | must be an object
            t.json | {"domains": []}      | at least one domain
            t.yaml | '# only a comment'   | is empty
            t.yaml | 'a: [b'              | not valid YAML
            t.yaml | 'a: &x [*x]'         | not valid YAML
            t.yaml | [[[[[[[[[[[[[[[[[[[[]]]]]]]]]]]]]]]]]]]] | nesting depth
            """)
    void rejectsAMalformedDocument(String fileName, String text, String cause) {
        assertThatThrownBy(() -> TopologyFile.parse(fileName, text))
                .isInstanceOf(CommandException.class)
                .hasMessageContainingAll(fileName, cause);
    }

    @Test
    void rejectsAliasesThatExpandExponentially() {
        StringBuilder text = new StringBuilder("a0: &a0 [x, x]\n");
        for (int level = 1; level < 10; level++) {
            text.append("a%d: &a%d [%s]\n".formatted(level, level, ("*a" + (level - 1) + ", ").repeat(20)));
        }

        assertThatThrownBy(() -> TopologyFile.parse("t.yaml", text.toString())).isInstanceOf(CommandException.class);
    }

    @Test
    void rejectsAFileThatIsMissingTooLargeOrNotUtf8() throws IOException {
        Path file = directory.resolve("t.json");
        assertThatThrownBy(() -> TopologyFile.read(file)).hasMessageContainingAll(file.toString(), "does not exist");

        Files.write(file, new byte[DocumentFile.MAX_FILE_BYTES + 1]);
        assertThatThrownBy(() -> TopologyFile.read(file)).hasMessageContaining("16 MiB");

        Files.write(file, new byte[] {(byte) 0xFF, (byte) 0xFE, '{', 0});
        assertThatThrownBy(() -> TopologyFile.read(file)).hasMessageContaining("UTF-8");
    }
}
