# TLS handshakes blocked HTTP ingest

**Found by** an independent test of the clients. While 19,000 subscribers connected at once, a producer on an open connection waited 7.5 to 12 s and got 503, and the node closed thousands of connections.

**Cause.** Key exchanges and signatures ran on the event loops, and the handshake timeout of 10 s closed connections that only waited for them.

**Fix.** `TlsAcceptor` runs them in a pool of two to four threads, and skips those of closed connections. Only the connection's timeout of 60 s applies.

**Test.** `TlsAcceptorTest`. In one run of the same load, with node and clients on three shared cores, the longest acknowledgement took 0.1 s, no connection was closed, and all streams were open after 29 s.

**Cost.** Two changes of thread for each step of a handshake.
