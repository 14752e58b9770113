"""Uses the client from `openapi-generator-cli generate -g python`. Arguments: ID_PREFIX SOURCE DESTINATION START."""

import os
import sys
from datetime import datetime

from openapi_client import ApiClient, Configuration, CustomerApi, OperatorApi, ReservationRequest


def create_client(token_variable):
    environment = os.environ
    return ApiClient(
        Configuration(
            host=environment["NODE_URL"], access_token=environment[token_variable], ssl_ca_cert=environment["CA_FILE"]
        )
    )


prefix, source, destination, start_text = sys.argv[1:]
start = datetime.fromisoformat(start_text)

customer = CustomerApi(create_client("TOKEN"))
feed = ReservationRequest(source=source, destination=destination, mbps=2000, start=start, duration_s=3600)
if not customer.create_quote(feed).available:
    sys.exit("the feed is not available")
main = customer.put_reservation(f"{prefix}-main", feed)
customer.put_reservation(f"{prefix}-tactical", feed)
extension = customer.put_reservation(f"{prefix}-extra", ReservationRequest(extends=main.request_id, duration_s=1800))
customer.release_reservation(extension.request_id)

cursor = None
while True:
    page = customer.list_reservations(after=cursor, limit=2, var_from=start, to=extension.end)
    for reservation in page.reservations:
        print("reservation", reservation.request_id, reservation.state.value)
    cursor = page.next
    if cursor is None:
        break

operator = OperatorApi(create_client("OPERATOR_TOKEN"))
for charge in operator.list_charges():
    print("charge", charge.reservation_id, charge.amount_micros)
print("holds", len(operator.list_holds()))
