package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OPERATOR_TOKEN;
import static java.net.http.HttpClient.Version.HTTP_2;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GeneratedIdTest extends DomainFixture {
    @Test
    void revisionAvoidsTheIdsOfItsSiblings() throws Exception {
        int memberCount = 20;
        String feedId = "f".repeat(128);
        startDomain(1);
        ApiClient client = domain.createClient(0, HTTP_2, CUSTOMER_TOKEN);
        client.reserve(feedId, BODY).expectJson(201);
        long lastNumber =
                Long.parseLong(client.send("PUT", "/v1/feeds/" + feedId + "/revisions/first", "{\"mbps\": 20}")
                        .expectJson(201)
                        .at("/feed/reservations/0/request_id")
                        .asText()
                        .substring("revision-".length()));
        String members = LongStream.rangeClosed(lastNumber + 1, lastNumber + memberCount)
                .mapToObj(number -> addFields("\"request_id\": \"revision-" + number + "\""))
                .collect(Collectors.joining(","));

        client.send(
                        "PUT",
                        "/v1/groups/g",
                        "{\"reservations\": [%s], \"revisions\": [{\"feed_id\": \"%s\", \"mbps\": 30}]}"
                                .formatted(members, feedId))
                .expectJson(201);

        assertThat(listValues(
                        client.withToken(OPERATOR_TOKEN)
                                .get("/v1/domain/charges")
                                .expectLines(),
                        "reservation_id"))
                .hasSize(memberCount + 3)
                .doesNotHaveDuplicates();
    }
}
