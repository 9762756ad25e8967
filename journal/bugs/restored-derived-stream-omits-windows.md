# A subscriber of a derived view misses windows after a restore

**Found by** an independent review of the design. A stream of a derived view by event time resumed inside the lost time. It got status 200 and omitted 11 published windows.

**Cause.** `ResultsApi` asked the view's window whether it is by event time. A derived view's window is over `window_time`, so only the view knows, and the position was moved past the lost time as for arrival time.

**Fix.** It asks the view. The other callers of `Window.isByEventTime` mean "has a collector", and are right.

**Test.** `OperationMatrixIT`, which also reads each view from inside the lost time.
