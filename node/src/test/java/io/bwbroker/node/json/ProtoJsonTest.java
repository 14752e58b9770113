package io.bwbroker.node.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Signal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtoJsonTest {
    @Test
    void printsSnakeCaseNamesAndUnquotedIntegers() {
        LinkCapacity capacity =
                LinkCapacity.newBuilder().setCapacityMbps(Long.MAX_VALUE).build();

        assertThat(ProtoJson.print(capacity)).isEqualTo("{\"id\":\"\",\"capacity_mbps\":9223372036854775807}");
    }

    @Test
    void parsesWhatItPrints() {
        Signal signal = Signal.newBuilder()
                .setType(Signal.Type.HELD)
                .setAttempt(ByteString.copyFrom(new byte[] {-1, -2, 0}))
                .addOffers(Offer.newBuilder().setMac(Long.MIN_VALUE).setPriceMicros(7))
                .build();
        Admission explicitZero = Admission.newBuilder().setMaxRequestMbps(0).build();

        assertThat(ProtoJson.parse(ProtoJson.printIndented(signal), Signal.newBuilder())
                        .build())
                .isEqualTo(signal);
        assertThat(ProtoJson.parse(ProtoJson.print(explicitZero), Admission.newBuilder())
                        .build())
                .isEqualTo(explicitZero);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"set_capacity": {"capacityMbps": 1}}                   | set_capacity.capacityMbps: is not a known field
            {"set_capacity": {"capacity_mbps": 1.5}}                | set_capacity.capacity_mbps: must be an integer
            {"add_site": {"capacity_mbps": 9223372036854775808}}    | add_site.capacity_mbps: must be from
            {"set_node_address": {"api_port": -1}}                  | set_node_address.api_port: must be from 0
            {"put_descriptor": {"sites": ["a", null]}}              | put_descriptor.sites[1]: is required
            {"put_descriptor": {"links": {}}}                       | put_descriptor.links: must be an array
            {"revoke_credential": "a", "add_site": {}}              | add_site: cannot be combined with revoke_credential
            {"revoke_credential": "a", "revoke_credential": "b"}    | document: is not valid JSON
            {"set_terms": {"refund_tiers": [                        | document: is not valid JSON
            {} {}                                                   | document: has content after
            []                                                      | document: must be an object
            ''                                                      | document: is empty
            """)
    void namesInvalidField(String json, String expectedMessage) {
        assertThatThrownBy(() -> ProtoJson.parse(json, ConfigChange.newBuilder()))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith(expectedMessage);
    }
}
