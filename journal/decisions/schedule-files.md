# Schedule files

## Problem

A booking desk keeps fixtures in a spreadsheet. A misread cell books and pays for the wrong feed, and 10,000 rows should
take under 10 s on the full federation.

## Reading

| Question | Options | Choice |
| --- | --- | --- |
| Delimiter and header | Count characters in the first line; or parse the first 100 rows with each delimiter and take the row with the most required names | The second. Title rows and `sep=` lines need no code of their own, and a missing column can be named. |
| `03/04/2027` | Infer the order from other rows; or fail | Fail unless `--date-order` is given. With inference, deleting one row would change the meaning of another. |
| `1,485` and `1.485` | Always fail; or use the column's other values and then the delimiter | The second, since 1.485 and 2.970 Gbps are the usual SDI rates. |
| Identical rows | Merge; or fail | Fail. A copied row may be a second camera whose ID was not changed. |
| A start in the past | Always fail; or look the ID up first | Look it up, or a file could not be run again after its first kickoff. |
| State between runs | A local record of booked rows; or none | None. Each row maps to the same requests, and the origin remembers them. |

`backup` sets `protectable` on the primary, which is part of the request's identity. Changing the cell between runs would
give 422, so on 422 the booker repeats the request with the opposite flag. The ID exists by then, so this books nothing.

A generator of file variants wrote 65 versions of a two-row schedule. 38 gave the expected result, none was misread or
crashed, and 27 were rejected: 22 with deliberately invalid or missing content, and five with a code fence, a totals row, a
units row, a currency sign in `gbps`, or no data rows. Skipping rows that do not parse would accept most of those five,
but would also drop a mistyped feed silently.

## Speed

All figures are from one shared 32-core machine that ran other builds and clusters, so the load average is given. The
versions were not run alternately, and wall times at different loads are not comparable. Each run booked 10,000 new rows,
and all were confirmed.

| Version | Federation | Load | Wall, s | User CPU of `book`, s |
| --- | --- | --- | --- | --- |
| 512 workers, at most 64 per origin; default JIT | 60 domains | up to 150 | 23.8, 18.6, 21.3 | 42.2, 31.9, 36.8 |
| The same | 6 domains | 117 | 19.4 | 36.0 |
| The same with C1 only, SerialGC and a 256 MiB young generation | 6 domains | 117 | 14.8 | 9.8 |
| 1,024 workers, at most 256 per origin; C1 only; silence detection | 60 domains | up to 427 | 23.3, 23.7, 23.5 | 11.0, 10.2, 13.1 |
| The same | 60 domains | about 100 | 12.2, 9.6, 8.9 | 12.6, 15.5, 16.0 |

- The first guess was that the JDK's HTTP client was slow. A profile showed no method above 4%; most of the CPU time went
  away with the optimizing compiler, so the launcher now runs short commands with C1 only.
- In the last three runs, the first 1,000 rows were done after 3.4 to 6.0 s (JVM start, parsing, TLS handshakes), and the
  rest ran at about 1,700 rows/s. `bench` preloaded 2,841/s on the same cluster right afterwards. There is no figure for
  an idle machine.
- The client first gave each attempt 2 s, so it would leave a leader that was only busy, at the cost of a handshake and a
  duplicate request. It now leaves a node early only if that node has answered nothing at all for 2 s. The worker count and
  this change were not measured separately.
- Workers belong to one origin and stop after an unknown outcome. With one shared pool, the rows of a dead origin would
  occupy every worker for one timeout each.
