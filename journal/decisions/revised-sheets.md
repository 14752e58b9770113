# Revised sheets

`book` relied on the origin's idempotent PUT. An ID is unique per origin only, so at 92ab653 a row moved to another carrier's
stadium was booked twice with exit code 0. A released row got its original 201, and `--dry-run` quoted a booked row against itself.

## Finding what is booked (a8daf72)

| Option | Verdict |
| --- | --- |
| Read the previous results file | Not built. A revised sheet often has another name, or comes from another machine. |
| One GET for each ID at each origin | Not built. 10,000 rows and 60 origins need 600,000 calls, and as many again for backups. |
| Each origin's whole listing | Not built. Its cost grows with the customer's history, even for a sheet of one row. |
| The listing for at most one page per 50 IDs, then GETs for the IDs not yet seen | Chosen. The ratio is an estimate and was not tuned. |

A workbook of 10,000 rows took 5.4 s to book and 3.9 s to repeat: one run each, two one-node domains, load average 24 on 32 cores.

When an origin is down, no new row is sent. Booking the other origins' rows, as before, would repeat the double booking exactly
when the old origin cannot be asked. A deleted row stays unnoticed, because nothing ties a reservation to a sheet.

## Carriers that cannot matter (19f2177)

Only a domain with sites is an origin. A directory can be stale, so the others are asked for their own sites, for at most 500 ms,
which is what a carrier without sites costs when it is down. Trusting the first directory costs nothing, but would drop a healthy
carrier's charges from a statement after it adds its first site.

## Reading cells

NFKC turned `6²` into 62. Only spaces and full-width ASCII are now mapped. Looking for the same kind found `6 GB/s` read as 6 Gbps,
`09:00-11:00` read as an offset, and `03.04.2028` read day first beside `03.19.2028`. 137 variants of two sheets, as other programs
save them, showed no further misread; they led to accepting `2 970` Mbps.

Workbooks are read with fastexcel-reader, which streams rows. Apache POI was not tried. Files from openpyxl and XlsxWriter were read
correctly, also with the 1904 epoch and elapsed times. The first version failed on a workbook without styles. The library rejects
cells that store an ISO date (`t="d"`), and does not expose merged ranges.

## Sheets that the code was not tuned to (2f7f02a)

45 workbooks and exports of the same three feeds were written in other layouts. Five were silently misread: a merged match cell left a feed
without its label, and so outside its group and its bill; `Backup?` and `Backup required` booked no backup; `00:30 (+1)` was read as an offset; and a row
with the status `Cancelled` was booked. The merged ranges are now read from the sheet's XML. Afterwards 27 equal the clean file, and 18 give
an error that names the cause.

More names for columns can never be complete, so `--column` selects any heading. Subheadings and totals are now skipped, but only if the row has the
header's width and no valid request ID: a sync would release a mistyped feed that was skipped. A label from a Windows-1252 file still loses its
accented letters.
