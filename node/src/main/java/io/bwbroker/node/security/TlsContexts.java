package io.bwbroker.node.security;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLException;

/** The BoringSSL contexts for one certificate of a node, each built on first use. It is thread-safe. */
final class TlsContexts {
    enum Purpose {
        API_SERVER,
        API_CLIENT,
        PEER_SERVER,
        PEER_CLIENT
    }

    /** The TLS 1.2 suites that HTTP/2 permits with an EC key. BoringSSL always enables every TLS 1.3 suite. */
    private static final List<String> CIPHER_SUITES = List.of(
            "TLS_AES_128_GCM_SHA256",
            "TLS_AES_256_GCM_SHA384",
            "TLS_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256");

    private final CertifiedKey certifiedKey;
    private final X509Certificate issuer;
    private final NodeTrustManager anyDomainTrust;
    private final NodeTrustManager localDomainTrust;

    @GuardedBy("this")
    private final Map<Purpose, SslContext> contexts = new EnumMap<>(Purpose.class);

    TlsContexts(CertifiedKey certifiedKey, X509Certificate issuer, TrustStore trustStore, String localDomainId) {
        this.certifiedKey = certifiedKey;
        this.issuer = issuer;
        anyDomainTrust = new NodeTrustManager(trustStore, _ -> true);
        localDomainTrust =
                new NodeTrustManager(trustStore, name -> name.domain().equals(localDomainId));
    }

    CertifiedKey getCertifiedKey() {
        return certifiedKey;
    }

    X509Certificate getIssuer() {
        return issuer;
    }

    synchronized SslContext getContext(Purpose purpose) {
        return contexts.computeIfAbsent(purpose, this::buildContext);
    }

    private SslContext buildContext(Purpose purpose) {
        SslContextBuilder builder = switch (purpose) {
            // Without a trust manager, Netty would load the JDK's CA bundle, although no client is verified.
            case API_SERVER ->
                SslContextBuilder.forServer(certifiedKey.key(), certifiedKey.chain())
                        .trustManager(localDomainTrust)
                        .protocols(SslProtocols.TLS_v1_3, SslProtocols.TLS_v1_2)
                        .applicationProtocolConfig(
                                createAlpnConfig(ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1));
            case API_CLIENT ->
                SslContextBuilder.forClient()
                        .trustManager(localDomainTrust)
                        .protocols(SslProtocols.TLS_v1_3)
                        .applicationProtocolConfig(createAlpnConfig(ApplicationProtocolNames.HTTP_2));
            case PEER_SERVER ->
                SslContextBuilder.forServer(certifiedKey.key(), certifiedKey.chain())
                        .trustManager(anyDomainTrust)
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(SslProtocols.TLS_v1_3);
            case PEER_CLIENT ->
                SslContextBuilder.forClient()
                        .keyManager(certifiedKey.key(), certifiedKey.chain())
                        .trustManager(anyDomainTrust)
                        .protocols(SslProtocols.TLS_v1_3);
        };
        try {
            // Netty passes the key through an in-memory key store. The default type, PKCS #12, would run PBKDF2 on it.
            return builder.sslProvider(SslProvider.OPENSSL)
                    .keyStoreType("JKS")
                    .ciphers(CIPHER_SUITES)
                    .endpointIdentificationAlgorithm(null)
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException("cannot build the TLS context " + purpose, e);
        }
    }

    private static ApplicationProtocolConfig createAlpnConfig(String... protocols) {
        return new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                protocols);
    }
}
