# Where the time goes

## Question for separate machines

One machine reproduces the flapping of a slow node, but only a third of the p99 that separate machines show at 3 million events/s.
It cannot run that rate, and it has neither their steal time nor their network. So the reference cluster must answer:

1. Which stage and which machine hold the slowest 1% of events, and how much of it is the generator's own lag?
2. While a window is pending, are the machines computing, sending, writing or waiting?
3. How long and how frequent are the stalls, so that `benchmarks/run --stalls` can imitate them?
