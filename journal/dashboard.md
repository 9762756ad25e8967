# A dashboard that admits faults

The page showed "3 of 3 nodes live" while its node was dead, ignored full disks, and rebuilt its tables every second.

| Problem | Choice | Rejected, without a measurement |
|---|---|---|
| A hung node looked current for the 5 s request timeout | A 2 s timer that each status resets | A shorter timeout, which fails slow sorts |
| Rebuilt cards lost focus, clicks and selection | Modify the existing nodes; read a clicked key at the press; pause a card with a selection | Pausing on hover, which shows old rows unasked |
| Catch-up after a pause appeared as 9,380 events/s | No sample for a gap or the interval after it | Averaging over the gap, which hides it |
| 21 large dead letters cost 21 MB/s per tab | The node truncates payloads; the page loads them when the count changes | |
| A key's history decodes 300 whole windows | Pages of 10 s, newest first, then only new windows | One request, which can time out on a wide view |
| A scaled SVG had 4 px labels on a phone | HTML in a CSS grid | Horizontal scrolling |

The cost of a history during a burst with very wide windows is not measured.
