package io.bwbroker.node.security;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Accepts a TLS peer by its authenticated node name. The host name is irrelevant, so a node can change its address. */
final class NodeTrustManager extends X509ExtendedTrustManager {
    private final TrustStore trustStore;
    private final Predicate<PeerName> isAllowed;

    NodeTrustManager(TrustStore trustStore, Predicate<PeerName> isAllowed) {
        this.trustStore = trustStore;
        this.isAllowed = isAllowed;
    }

    private void checkChain(X509Certificate[] chain) throws CertificateException {
        PeerName name = trustStore.authenticate(List.of(chain));
        if (!isAllowed.test(name)) {
            throw new CertificateException("node " + name + " is not allowed on this connection");
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkChain(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkChain(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkChain(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkChain(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkChain(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkChain(chain);
    }

    /** Returns no issuers, so that an unauthenticated client does not learn the domain's neighbours. */
    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
