"""Books, changes, lists and releases a match through a gateway. Arguments: MATCH DESTINATION START SOURCE..."""

import os
import sys
from datetime import datetime

from openapi_client import ApiClient, Configuration, CustomerApi, ReservationRequest, RevisionRequest

match, destination, start_text, *sources = sys.argv[1:]
url, token, ca_file = (os.environ[name] for name in ("GATEWAY_URL", "TOKEN", "CA_FILE"))
customer = CustomerApi(ApiClient(Configuration(host=url, access_token=token, ssl_ca_cert=ca_file)))

for source in sources:
    request = ReservationRequest(
        source=source,
        destination=destination,
        mbps=2000,
        start=datetime.fromisoformat(start_text),
        duration_s=3600,
        labels={"match": match},
    )
    customer.put_reservation(f"{match}-{source}", request)
    customer.put_revision(f"{match}-{source}", "upgrade", RevisionRequest(mbps=3000))

for feed in customer.list_feeds(label=f"match:{match}").feeds:
    print(feed.feed_id, feed.mbps, customer.release_feed(feed.feed_id).state.value)
