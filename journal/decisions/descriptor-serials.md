# Ordering descriptors

Importing an older descriptor brought back a retired CA. `6487797` gives descriptors a serial. Nothing here was measured.

| Option | Verdict |
| --- | --- |
| A counter that each change increments | A restore from a backup rolls it back, and neighbours would reject the next descriptors. Nodes that applied a change before and after their upgrade would also disagree on it. |
| Remembering every retired CA at the importer | It protects neither addresses nor links, nor an importer that never saw that CA. |
| The greater of the previous serial plus 1 and the time in ms, with the time in the log record | Chosen. Old records have no time and replay as before. |

Files from `92ab653` have no serial, and two of them have no order. Rejecting them would strand exported files, and accepting
them would keep the fault. So with equal serials an import may change anything except add a CA. A domain exports at least
serial 1, so a rotation that was made before the upgrade can still be imported afterwards.
