package io.bwbroker.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.node.json.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigFileTest {
    private static final String VALID_JSON = """
            {"format_version": 1, "domain": "a", "node": "n2", "bind_host": "0.0.0.0",
             "members": [{"id": "n1", "host": "one.example", "api_port": 443, "peer_port": 7001},
                         {"id": "n2", "host": "two.example", "api_port": 443, "peer_port": 7002}],
             "emulated_delays_us": {"b/n1": 150000},
             "data_dir": "/var/data", "pid_file": "pid", "ca_file": "../ca.pem",
             "certificate_file": "node.pem", "key_file": "node.key", "bootstrap_file": "domain.json"}
            """;

    @TempDir
    Path directory;

    @Test
    void resolvesRelativePathsAndReadsWhatItWrote() throws IOException {
        NodeConfig config = NodeConfigFile.read(Files.writeString(directory.resolve("node.json"), VALID_JSON));
        NodeConfigFile.write(directory.resolve("copy.json"), config);

        assertThat(config.getLocalMember()).isEqualTo(new NodeConfig.Member("n2", "two.example", 443, 7002));
        assertThat(config.emulatedDelaysUs()).hasSize(1).containsEntry("b/n1", 150_000L);
        assertThat(config.dataDir()).isEqualTo(Path.of("/var/data"));
        assertThat(config.caFile()).isEqualTo(directory.resolveSibling("ca.pem"));
        assertThat(NodeConfigFile.read(directory.resolve("copy.json"))).isEqualTo(config);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "format_version": 1 | "format_version": 2 | format_version: must be 1
            "pid_file"          | "pidfile"           | pidfile: is not a known field
            "pid_file": "pid",  | ''                  | pid_file: is required
            "pid"               | ""                  | pid_file: must not be empty
            "node": "n2"        | "node": "n3"        | node: must be the id of a member
            "id": "n1"          | "id": "n2"          | members[1].id: repeats
            "domain": "a"       | "domain": "a/b"     | domain: must match
            one.example         | https://one         | members[0].host: must be an IP address
            7002                | 443                 | members[1].peer_port: repeats
            7002                | 70000               | members[1].peer_port: must be from 1 to 65535
            7002                | "7002"              | members[1].peer_port: must be an integer
            7002}]              | 7002}               | document: is not valid JSON at line 4
            150000              | -1                  | emulated_delays_us.b/n1: must be from 0 to 1000000
            b/n1                | b                   | emulated_delays_us.b: must have a name of the form DOMAIN/NODE
            """)
    void namesFileFieldAndCause(String validText, String invalidText, String expectedMessage) throws IOException {
        Path file = Files.writeString(directory.resolve("node.json"), VALID_JSON.replace(validText, invalidText));

        assertThatThrownBy(() -> NodeConfigFile.read(file))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith(file + ": " + expectedMessage);
    }
}
