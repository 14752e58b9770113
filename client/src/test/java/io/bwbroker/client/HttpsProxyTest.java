package io.bwbroker.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpsProxyTest {
    private static final URI NODE_URL = URI.create("https://broker.north.test:7000");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            broker.north.test | ''                    | true
            broker.north.test | south.test, NORTH.test | false
            broker.north.test | .north.test           | false
            broker.north.test | *.north.test          | false
            broker.north.test | orth.test             | true
            broker.north.test | *                     | false
            192.0.2.130       | 192.0.2.128/25        | false
            192.0.2.127       | 192.0.2.128/25        | true
            192.0.2.1         | north.test,192.0.2.1  | false
            192.0.2.1         | 2.1,/,192.0.2.0/x     | true
            [2001:db8::1]     | 2001:db8::/32         | false
            127.1.1.1         | ''                    | false
            localhost         | ''                    | false
            """)
    void usesTheProxyUnlessTheHostIsExcluded(String host, String exclusions, boolean usesProxy) {
        HttpsProxy proxy = HttpsProxy.find(
                URI.create("https://" + host + ":7000"),
                Map.of("HTTPS_PROXY", "proxy.test:3128", "no_proxy", exclusions));

        assertThat(String.valueOf(proxy)).isEqualTo(usesProxy ? "proxy.test:3128" : "null");
    }

    @Test
    void decodesCredentialsAndPrefersTheLowerCaseVariable() {
        HttpsProxy proxy = HttpsProxy.find(
                NODE_URL, Map.of("https_proxy", "http://desk:p%40ss@proxy.test:3128/", "HTTPS_PROXY", "other.test:1"));

        assertThat(proxy).hasToString("proxy.test:3128");
        assertThat(proxy.authorization()).isEqualTo("Basic ZGVzazpwQHNz");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "socks5://desk:secret@proxy.test:1080",
                "http://desk:secret word@proxy.test",
                "desk:secret@proxy.test:99999"
            })
    void rejectsAnUnusableUrlWithoutShowingItsPassword(String proxyUrl) {
        assertThatThrownBy(() -> HttpsProxy.find(NODE_URL, Map.of("https_proxy", proxyUrl)))
                .isInstanceOf(BrokerException.class)
                .hasMessageContaining("https_proxy")
                .hasMessageNotContaining("secret");
    }
}
