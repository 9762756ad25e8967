# RecomputationTest measured a partly empty window

The test kills a node 150 ms before a 2 s window ends, and allows a fifth of that node's records to be computed again. It failed with 36 records against a limit of 25.6, from the commit that added `spillway init`.

The guess was that contributions now arrived later. Over 20 seeds, release 0.6.0 recomputed 17 to 55 records and the new code 19 to 80, both below the intended limit of about 100. The limit had fallen instead, to 25 or less in 17 of the seeds.
`onPublished` is called for every node, so the test's "second window with input" was the first one again. The cluster now starts later in that window, which left it nearly empty.

The test now counts distinct windows, kills the node in the third, and takes its limit from that window.
