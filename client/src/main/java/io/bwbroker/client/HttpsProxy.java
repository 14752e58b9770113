package io.bwbroker.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP proxy that the variables {@code https_proxy} and {@code no_proxy} select for a node. The JDK reads only system properties.
 *
 * @param authorization the value of {@code Proxy-Authorization}, if the proxy's URL has credentials
 */
public record HttpsProxy(
        InetSocketAddress address, @Nullable String authorization) {
    /** As in curl. */
    private static final int DEFAULT_PORT = 1080;

    /** Returns null if {@code nodeUrl} is reached directly, as a loopback address always is. */
    public static @Nullable HttpsProxy find(URI nodeUrl, Map<String, String> environment) {
        String proxyUrl = getVariable(environment, "https_proxy");
        String host = nodeUrl.getHost().toLowerCase(Locale.ROOT);
        String exclusions = "localhost,127.0.0.0/8,::1," + getVariable(environment, "no_proxy");
        return proxyUrl.isEmpty()
                        || Stream.of(exclusions.toLowerCase(Locale.ROOT).split("[,\\s]+"))
                                .anyMatch(pattern -> matchesHost(pattern, host))
                ? null
                : parseUrl(proxyUrl.contains("://") ? proxyUrl : "http://" + proxyUrl);
    }

    /** Returns null if {@code host} is a name. */
    static @Nullable InetAddress parseAddress(String host) {
        try {
            return InetAddress.ofLiteral(host);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    /** Omits the credentials. */
    @Override
    public String toString() {
        return address.getHostString() + ":" + address.getPort();
    }

    private static String getVariable(Map<String, String> environment, String name) {
        return environment
                .getOrDefault(name, environment.getOrDefault(name.toUpperCase(Locale.ROOT), ""))
                .strip();
    }

    /** No error quotes {@code proxyUrl}, because it may have a password. */
    private static HttpsProxy parseUrl(String proxyUrl) {
        URI url;
        try {
            url = new URI(proxyUrl).parseServerAuthority();
        } catch (URISyntaxException e) {
            throw new BrokerException("https_proxy is not a URL: " + e.getReason());
        }
        if (!url.getScheme().equalsIgnoreCase("http") || url.getHost() == null || url.getPort() > 65_535) {
            throw new BrokerException("https_proxy must have the form http://[USER:PASSWORD@]HOST:PORT");
        }
        String credentials = url.getUserInfo();
        return new HttpsProxy(
                InetSocketAddress.createUnresolved(url.getHost(), url.getPort() < 0 ? DEFAULT_PORT : url.getPort()),
                credentials == null
                        ? null
                        : "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
    }

    /** {@code pattern} is {@code *}, a domain with its subdomains, an address, or a network in CIDR notation. */
    private static boolean matchesHost(String pattern, String host) {
        InetAddress address = parseAddress(host);
        if (pattern.equals("*")) {
            return true;
        } else if (address == null) {
            return ("." + host).endsWith("." + pattern.replaceFirst("^\\*?\\.", ""));
        }
        String[] parts = pattern.split("/(?=\\d{1,3}$)", -1);
        InetAddress network = parseAddress(parts[0]);
        if (network == null || network.getClass() != address.getClass()) {
            return false;
        }
        int hostBitCount = parts.length == 1 ? 0 : Byte.SIZE * address.getAddress().length - Integer.parseInt(parts[1]);
        return new BigInteger(1, address.getAddress())
                        .xor(new BigInteger(1, network.getAddress()))
                        .bitLength()
                <= hostBitCount;
    }
}
