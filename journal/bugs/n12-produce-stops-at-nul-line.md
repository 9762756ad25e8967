# N12: `produce` stopped at a line that starts with NUL

**Found by** the independent client tester. The command called the line a dead letter, and then exited with "the input is not UTF-8 text".

**Cause.** The node checks the first two bytes of each body for UTF-16, and any line of a file can start a request.

**Fix.** The command puts two spaces before such a line.

**Test.** `ClientCommandsIT.produceContinuesAfterALineOfNulBytes`.

**Cost.** The node compresses that request again.
