package io.bwbroker.image;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.graalvm.nativeimage.hosted.Feature;
import org.graalvm.nativeimage.hosted.RuntimeJNIAccess;
import org.graalvm.nativeimage.hosted.RuntimeReflection;
import org.graalvm.nativeimage.hosted.RuntimeResourceAccess;

/**
 * Declares what a node reaches by reflection, by JNI or as a resource, which the builder's analysis cannot see. Netty's jars
 * declare the rest. A node logs a missing declaration, which fails the acceptance tests.
 */
public final class NodeFeature implements Feature {
    /** Protobuf looks up the accessors of every subtype, for {@code ProtoJson} and for CEL. */
    private static final List<String> MESSAGE_TYPES = List.of(
            "com.google.protobuf.GeneratedMessage",
            "com.google.protobuf.GeneratedMessage$Builder",
            "com.google.protobuf.ProtocolMessageEnum");

    /** For {@code RaftClientFactory}, {@code DurableFiles} and Netty's {@code OpenSslParametersUtil}. */
    private static final List<String> REFLECTED_TYPES = List.of(
            "org.apache.kafka.raft.KafkaRaftClient",
            "org.apache.kafka.raft.ResignedState",
            "org.apache.kafka.raft.UnattachedState",
            "org.apache.kafka.raft.internals.KRaftControlRecordStateMachine",
            "com.sun.nio.file.ExtendedOpenOption",
            "javax.net.ssl.SSLParameters");

    /** Libraries test whether these exist. */
    private static final List<String> OPTIONAL_TYPES = List.of("com.sun.security.cert.internal.x509.X509V1CertImpl");

    /** The native libraries of RocksDB and BoringSSL construct and call these. */
    private static final List<Class<?>> JNI_JDK_TYPES = List.of(
            ArrayList.class,
            ByteBuffer.class,
            Exception.class,
            HashMap.class,
            IllegalArgumentException.class,
            Iterator.class,
            List.class,
            Long.class,
            Map.class,
            NullPointerException.class,
            OutOfMemoryError.class,
            String.class,
            String[].class,
            byte[].class,
            byte[][].class);

    @Override
    public void beforeAnalysis(BeforeAnalysisAccess access) {
        MESSAGE_TYPES.forEach(name -> registerSubtypes(access, loadClass(access, name), NodeFeature::allowReflection));
        REFLECTED_TYPES.forEach(name -> allowReflection(loadClass(access, name)));
        // Netty reads the annotations of a handler's methods to skip it for events that it does not handle.
        registerSubtypes(
                access, loadClass(access, "io.netty.channel.ChannelHandler"), RuntimeReflection::registerAllMethods);
        listClasses(access, "io/netty/channel/(unix/|epoll/Native|DefaultFileRegion)")
                .forEach(RuntimeReflection::register);
        OPTIONAL_TYPES.forEach(RuntimeReflection::registerClassLookup);

        for (Class<?> type : listClasses(access, "org/rocksdb/")) {
            allowJni(type);
            // The native library returns metadata in arrays.
            RuntimeReflection.register(type.arrayType());
        }
        for (Class<?> type : listClasses(access, "io/netty/internal/tcnative/")) {
            allowJni(type);
            RuntimeReflection.register(type);
            // BoringSSL looks a callback's method up in the class of the instance.
            registerSubtypes(access, type, NodeFeature::allowJni);
        }
        for (Class<?> type : JNI_JDK_TYPES) {
            RuntimeJNIAccess.register(type);
            RuntimeJNIAccess.register(type.getConstructors());
            RuntimeJNIAccess.register(type.getMethods());
        }

        RuntimeResourceAccess.addResource(getClass().getModule(), "openapi.yaml");
        RuntimeResourceAccess.addResource(getClass().getModule(), "version.txt");
        RuntimeResourceAccess.addResource(getClass().getModule(), "simplelogger.properties");
        // The first lookup of a host name reads the list of resolver providers, which is empty.
        RuntimeResourceAccess.addResource(
                getClass().getModule(), "META-INF/services/java.net.spi.InetAddressResolverProvider", new byte[0]);
    }

    private static void registerSubtypes(BeforeAnalysisAccess access, Class<?> type, Consumer<Class<?>> registration) {
        access.registerSubtypeReachabilityHandler((_, subtype) -> registration.accept(subtype), type);
    }

    private static void allowReflection(Class<?> type) {
        RuntimeReflection.register(type);
        RuntimeReflection.register(type.getDeclaredConstructors());
        RuntimeReflection.register(type.getDeclaredMethods());
        RuntimeReflection.register(type.getDeclaredFields());
    }

    private static void allowJni(Class<?> type) {
        RuntimeJNIAccess.register(type);
        RuntimeJNIAccess.register(type.getDeclaredConstructors());
        RuntimeJNIAccess.register(type.getDeclaredMethods());
        RuntimeJNIAccess.register(type.getDeclaredFields());
    }

    private static Class<?> loadClass(BeforeAnalysisAccess access, String name) {
        return Objects.requireNonNull(access.findClassByName(name), () -> "the class path lacks " + name);
    }

    /** Returns the classes whose file name starts with {@code prefixPattern}, without those of subpackages. */
    private static List<Class<?>> listClasses(BeforeAnalysisAccess access, String prefixPattern) {
        List<Class<?>> types = new ArrayList<>();
        for (Path path : access.getApplicationClassPath()) {
            try (JarFile jar = new JarFile(path.toFile())) {
                jar.stream()
                        .map(JarEntry::getName)
                        .filter(name -> name.matches(prefixPattern + "[\\w$]*\\.class"))
                        .map(name -> name.substring(0, name.lastIndexOf('.')).replace('/', '.'))
                        .forEach(name -> types.add(loadClass(access, name)));
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        return types;
    }
}
