# A fetch that waited for memory exceeded the response limit

`LargeResultIT` failed in about half of its runs with "Connection reset": the node closed readers because their unsent responses exceeded 256 MiB. A log line showed over 30 responses of 8 MB, where 64 MiB of large ones are allowed.

A fetch reserves its response's size before it reads. If `FetchMemory` then made it wait, it released that reservation, and later repeated the read at the full size without one. It now reserves again.
We first suspected a new JVM option, but the test failed with and without it. The fetch code had not changed, and we do not know why the test began to reach this case.
