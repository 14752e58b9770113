package io.bwbroker.node.security;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.json.ConfigException;
import io.bwbroker.node.security.TlsContexts.Purpose;
import io.bwbroker.proto.Directory;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's key and certificate, and the CAs that it trusts. It is thread-safe.
 *
 * <p>Only {@link #reloadFiles} accesses the three PEM files after the start, so no other method blocks. Callers request a context for
 * every new connection.
 */
public final class NodeIdentity {
    private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);

    private final NodeConfig config;
    private final TrustStore trustStore;

    @GuardedBy("this")
    private List<String> fileVersions;

    @GuardedBy("this")
    private String lastFailure = "";

    private volatile TlsContexts contexts;

    private NodeIdentity(NodeConfig config) {
        this.config = config;
        trustStore = new TrustStore(config.domain());
        fileVersions = readFileVersions(config);
        contexts = loadFiles(config, trustStore);
    }

    /** @throws ConfigException unless the certificate is valid, names this node, and matches the key and ca_file */
    public static NodeIdentity load(NodeConfig config) {
        return new NodeIdentity(config);
    }

    /** Returns one consistent pair, so that a signature matches its certificate also during a rotation. */
    public CertifiedKey getCertifiedKey() {
        return contexts.getCertifiedKey();
    }

    /** Returns when the CA that issued the node's certificate expires. */
    public Instant getIssuerExpiry() {
        return contexts.getIssuer().getNotAfter().toInstant();
    }

    /** TLS 1.2 and 1.3 without client certificates, offering h2 and http/1.1. */
    public SslContext getApiServerContext() {
        return contexts.getContext(Purpose.API_SERVER);
    }

    /** Offers h2, and accepts any node of this domain as the server. */
    public SslContext getApiClientContext() {
        return contexts.getContext(Purpose.API_CLIENT);
    }

    /** Mutual TLS 1.3. The caller authorizes the name that {@link #authenticate} returns. */
    public SslContext getPeerServerContext() {
        return contexts.getContext(Purpose.PEER_SERVER);
    }

    /** Mutual TLS 1.3. The caller authorizes the name that {@link #authenticate} returns. */
    public SslContext getPeerClientContext() {
        return contexts.getContext(Purpose.PEER_CLIENT);
    }

    /** Trusts each domain's CAs for that domain only. The CAs in ca_file stay trusted for this node's domain. */
    public void setDirectory(Directory directory) {
        trustStore.setDirectory(directory);
    }

    /** Returns the name in the first certificate, if that is unexpired and {@code chain} leads to a trusted CA of the named domain. */
    public PeerName authenticate(List<X509Certificate> chain) throws CertificateException {
        return trustStore.authenticate(chain);
    }

    /** Loads the files if they differ from those in use, which stay while the new ones are unreadable, invalid or inconsistent. It blocks on the file system. */
    public synchronized void reloadFiles() {
        List<String> currentVersions = readFileVersions(config);
        if (currentVersions.equals(fileVersions)) {
            return;
        }
        try {
            contexts = loadFiles(config, trustStore);
            // A failure is retried, because a change of a file's mode or of the time alters no version.
            fileVersions = currentVersions;
            lastFailure = "";
            LOG.info("Reloaded the certificate from {}", config.certificateFile());
        } catch (ConfigException e) {
            if (!lastFailure.equals(e.toString())) {
                lastFailure = e.toString();
                LOG.warn("Keeping the previous certificate: {}", e.getMessage());
            }
        }
    }

    /** Changes {@code trustStore} only if all files are valid. */
    private static TlsContexts loadFiles(NodeConfig config, TrustStore trustStore) {
        List<X509Certificate> authorities = Pem.readCertificates(config.caFile());
        CertifiedKey certifiedKey = CertifiedKey.read(config.certificateFile(), config.keyFile());
        PeerName expectedName = new PeerName(config.domain(), config.node());
        X509Certificate issuer;
        try {
            PeerName name = PeerName.readClaim(certifiedKey.certificate());
            if (!name.equals(expectedName)) {
                throw new CertificateException("it names " + name + " instead of " + expectedName);
            }
            certifiedKey.certificate().checkValidity();
            issuer = TrustStore.findIssuer(certifiedKey.certificate(), authorities);
            issuer.checkValidity();
        } catch (CertificateException e) {
            throw new ConfigException(
                    config.certificateFile(), "is not valid with ca_file " + config.caFile() + ": " + e.getMessage());
        }
        trustStore.setFileAuthorities(authorities);
        return new TlsContexts(certifiedKey, issuer, trustStore, config.domain());
    }

    private static List<String> readFileVersions(NodeConfig config) {
        List<String> versions = new ArrayList<>();
        for (Path file : List.of(config.caFile(), config.certificateFile(), config.keyFile())) {
            try {
                BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
                versions.add(attributes.fileKey() + " " + attributes.size() + " "
                        + attributes.lastModifiedTime().toMillis());
            } catch (IOException e) {
                versions.add("unreadable");
            }
        }
        return versions;
    }
}
