package io.bwbroker.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * How to reach one domain.
 *
 * @param nodeUrls the only URLs that ever receive the token, such as {@code https://broker1.example.net:10000}
 * @param caFile PEM certificates of the domain's CA, which are trusted for this domain only
 */
public record DomainEndpoint(String id, List<URI> nodeUrls, Path caFile) {
    public DomainEndpoint {
        nodeUrls = List.copyOf(nodeUrls);
        if (nodeUrls.isEmpty()) {
            throw new IllegalArgumentException("domain " + id + " has no node URL");
        }
        for (URI url : nodeUrls) {
            if (!"https".equals(url.getScheme()) || url.getHost() == null) {
                throw new IllegalArgumentException(
                        "node URL " + url + " of domain " + id + " must be https://HOST:PORT");
            }
        }
    }

    /** Returns the value of the header {@code Authorization}. */
    public String formatAuthorization(String token) {
        if (!token.matches("\\p{Graph}*")) {
            throw new BrokerException("the token of domain " + id + " must be ASCII without whitespace");
        }
        return "Bearer " + token;
    }

    /** Returns a TLS context that trusts {@code caFile} and nothing else. */
    public SSLContext createSslContext() {
        try (InputStream input = Files.newInputStream(caFile)) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
            }
            if (trustStore.size() == 0) {
                throw new IOException("it contains no certificate");
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException failure) {
            throw new BrokerException(
                    "cannot read the CA file " + caFile + " of domain " + id + ": " + failure, failure);
        }
    }
}
