# N13: a steady upload was disconnected after 60 s

**Found by** the independent client tester, with 830 KB at 10 KB/s.

**Cause.** The timeout started with the headers and was not renewed.

**Fix.** Each part of the body renews it.

**Test.** `SlowUploadTest`.

**Cost.** An authorized client that sends slowly holds its share of the body quota for longer.
