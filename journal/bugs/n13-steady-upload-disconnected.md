# N13: a steady upload was disconnected after 60 s

**Found by** the independent client tester, with 830 KB at 10 KB/s.

**Cause.** The timeout started with the headers and was not renewed.

**Fix.** Each part of the body renews it.

**Test.** `SlowUploadTest`.

**Cost.** An authorized client that sends slowly holds its share of the body quota for longer.

**Regression.** The independent tester of this fix held the whole body quota with four uploads of 15 MiB that then sent a byte every 20 s. Once the quota has refused a request, only growth by 1/32 of the body renews the timeout.
Under such pressure, a steady upload that has already taken over 32 minutes can be disconnected too.

**The same mistake elsewhere.** A non-streamed response had 60 s in total. Each 64 KiB that the socket accepts now renews the timeout. `SlowUploadTest` covers both.
