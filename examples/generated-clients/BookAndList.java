// Uses the client from `openapi-generator-cli generate -g java`. Arguments: ID_PREFIX SOURCE DESTINATION START.

import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.*;
import org.openapitools.client.model.*;

ApiClient createClient(String tokenVariable) throws IOException {
    ApiClient client = new ApiClient().setBasePath(System.getenv("NODE_URL"));
    client.setSslCaCert(new ByteArrayInputStream(Files.readAllBytes(Path.of(System.getenv("CA_FILE")))));
    client.setBearerToken(System.getenv(tokenVariable));
    return client;
}

void main(String[] arguments) throws IOException, ApiException {
    String prefix = arguments[0];
    OffsetDateTime start = OffsetDateTime.parse(arguments[3]);

    CustomerApi customer = new CustomerApi(createClient("TOKEN"));
    ReservationRequest feed = new ReservationRequest()
            .source(arguments[1])
            .destination(arguments[2])
            .mbps(2000L)
            .start(start)
            .durationS(3600L);
    if (!customer.createQuote(feed).getAvailable()) {
        throw new IllegalStateException("the feed is not available");
    }
    Reservation main = customer.putReservation(prefix + "-main", feed);
    customer.putReservation(prefix + "-tactical", feed);
    Reservation extension = customer.putReservation(
            prefix + "-extra", new ReservationRequest()._extends(main.getRequestId()).durationS(1800L));
    customer.releaseReservation(extension.getRequestId());

    String cursor = null;
    do {
        ReservationPage page = customer.listReservations(cursor, 2, null, null, null, null, start, extension.getEnd(), null);
        for (Reservation reservation : page.getReservations()) {
            IO.println("reservation " + reservation.getRequestId() + " " + reservation.getState());
        }
        cursor = page.getNext();
    } while (cursor != null);

    OperatorApi operator = new OperatorApi(createClient("OPERATOR_TOKEN"));
    for (Charge charge : operator.listCharges(null, null)) {
        IO.println("charge " + charge.getReservationId() + " " + charge.getAmountMicros());
    }
    IO.println("holds " + operator.listHolds(null, null).size());
    // The HTTP/2 connection's thread would keep the program running.
    System.exit(0);
}
