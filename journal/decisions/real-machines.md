# Names, addresses and files on real machines

## Problem

All tests ran on IPv4 literals with local files. Model testers who set carriers up as an operator would found eight faults, each with a script:

| ID | Fault |
| --- | --- |
| host-1 | A node listened on, and dialled, only the first address of a name, from a source of that family. A dual-stack carrier refused bookings through an IPv6-only neighbour, without a log line. |
| host-2 | The JDK cached a name for 30 s, so a leader at a new address was unreachable through its followers for 26 s. |
| host-3 | Debian's line `127.0.1.1 NAME` made every node listen on loopback, and each `connect()` fail with `EINVAL`, without a log line. |
| host-4, -5 | A failed reload of the certificate was never retried, and the check of the files ran on the state thread. |
| host-6, -8 | The client resolved names on the calling thread, outside every timeout, and ignored `https_proxy`. |
| host-7 | An offline backup needed a writable disk, and SIGINT left a copy of the domain's secret in the temporary directory. |

## Options

None of these was chosen by a measurement. The test is that the eight scripts pass.

**Resolver.** Netty's DNS resolver honours TTLs, but bypasses `nsswitch.conf`, so names from LDAP, mDNS or systemd-resolved's stub module would stop working. The JDK's resolver already ran on threads of its own.
It stays, with a cache of 1 s. No cache at all would send ten queries a second for each dead member.

**Several addresses.** Happy Eyeballs races the families within one attempt. The dialler already overlaps attempts every 200 ms, and the forwarder repeats a failed call, so it was enough that
the resolver prefers the address whose last failure is the oldest. Plain rotation would make every second forwarding connection fail while one address is dead.

**Listening.** The wildcard for every name would be the least code, but would expose a node on a management network. A node binds each assigned address of its name instead. It takes the wildcard only if its name is on
loopback while another member's is not, or it has no other member. Recognizing `127.0.1.1` alone would miss cloud-init's `127.0.0.1 NAME`. A warning alone would leave the default broken.

**Certificates.** A getter used to check the files for each new connection. A bounded wait for a background check would have kept that, at the cost of a thread switch on the state thread for every dial.
The check now runs once a second on its own thread, so a new certificate takes effect up to a second later. `rotatesCaAndCertificatesWithoutRestart` relied on the immediate reload, and now waits for it.

**Proxy.** Translating the variables to the JDK's properties cannot express a network in `no_proxy`, or credentials. The client reads them itself. Loopback is never proxied, so a local federation works behind a proxy.

## Limit

The Java client dials only the first address of a name, because `HttpClient` does. It fails over to the next node, not to the next address.
