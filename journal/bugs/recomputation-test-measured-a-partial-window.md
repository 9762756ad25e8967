# RecomputationTest measured a partly empty window

The test kills a node 150 ms before a 2 s window ends, and allows a fifth of that node's records to be computed again. It failed with 36 records against a limit of 25.6, from the commit that added `spillway init`.

The guess was that contributions now arrived later. Over 20 seeds, release 0.6.0 recomputed 17 to 55 records and the new code 19 to 80, both below the intended limit of about 100. The limit had fallen instead, to 25 or less in 17 of the seeds.
`onPublished` is called for every node, so the test's "second window with input" was the first one again. The cluster now starts later in that window, which left it nearly empty.

The test now counts distinct windows, kills the node in the third, and takes its limit from that window.

A fifth of that full window was about 280 records, so the test would have passed even if a delivered slice had been recomputed. The limit is now 7%, which is the earlier 100 records.

With the same kill in both versions, 20 seeds recomputed 15 to 69 records in 0.6.0 (mean 36), and 5 to 86 in the new code (mean 48).
In ten of them, the count was compared with the killed node's records in its open slice of 50 ms. It was equal in six for 0.6.0 and in seven for the new code. In the others it was up to 35 higher, for a cause that was not found.
The previous slice had at least 91 records, so it was never recomputed.
