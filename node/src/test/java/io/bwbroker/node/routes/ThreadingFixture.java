package io.bwbroker.node.routes;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each test with the connections on the state thread, and on an I/O thread. */
@ParameterizedClass(name = "ioThreads={0}")
@ValueSource(booleans = {false, true})
abstract class ThreadingFixture extends DomainFixture {
    @Parameter
    boolean ioThreadsParameter;

    @BeforeEach
    void selectThreads() {
        useIoThreads = ioThreadsParameter;
    }
}
