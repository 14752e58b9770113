package io.bwbroker.node.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.DomainDescriptor;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthorityTokensTest {
    private static final Instant NOW = Instant.ofEpochSecond(1_800_000_000);

    private final CertificateAuthority authority = CertificateAuthority.create("a");
    private final DomainDescriptor domain = createDescriptor(authority);
    private final String token = authority.createOperatorToken("a", NOW);
    private final AuthorityTokens tokens = new AuthorityTokens();

    @Test
    void tokenIsValidForFiveMinutesAndWhileItsCaIsTrusted() {
        assertThat(tokens.verifyToken(token, domain, NOW.plusSeconds(300))).isTrue();
        assertThat(tokens.verifyToken(token, domain, NOW.plusSeconds(301))).isFalse();
        assertThat(tokens.verifyToken(token, domain, NOW.minusSeconds(301))).isFalse();
        assertThat(tokens.verifyToken(token, createDescriptor(CertificateAuthority.create("a")), NOW))
                .isFalse();
    }

    @Test
    void rejectsAnotherDomainAChangedTimeAndTheKeyOfANode() {
        CertifiedKey nodeKey = authority.issueNodeCertificate("a", "n1", "127.0.0.1");

        assertThat(tokens.verifyToken(authority.createOperatorToken("b", NOW), domain, NOW))
                .isFalse();
        assertThat(tokens.verifyToken(token.replace(".1800000000.", ".1800000001."), domain, NOW))
                .isFalse();
        assertThat(tokens.verifyToken(AuthorityTokens.createToken(nodeKey, "a", NOW), domain, NOW))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"ca.", "ca.1800000000.", "ca.1800000000.A", "ca.1800000000.AAAA", "ca.99999999999999999999.AAAA"
            })
    void rejectsAMalformedToken(String malformed) {
        assertThat(tokens.verifyToken(malformed, domain, NOW)).isFalse();
    }

    @Test
    void verifiesTenSignaturesPerSecond() {
        for (int index = 0; index < 10; index++) {
            tokens.verifyToken("ca.1800000000.AAAA", domain, NOW);
        }

        assertThat(tokens.verifyToken(token, domain, NOW)).isFalse();
        assertThat(tokens.verifyToken(token, domain, NOW.plusSeconds(1))).isTrue();
    }

    private static DomainDescriptor createDescriptor(CertificateAuthority trusted) {
        return DomainDescriptor.newBuilder()
                .setId("a")
                .addCaCertificates(trusted.getCertificatePem())
                .build();
    }
}
