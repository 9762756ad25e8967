# One flipped bit in the level's file keeps a node down

**Found by** `DamagedDiskIT`, once clusters had level 2. Level 1 never writes the file.

**Cause.** The file is one digit without a checksum. A flip turned 2 into 6, and the node asked for a newer release.

**Fix.** Release 0.7.0 must still read that file, so its checksum is in a second one. A level that does not match counts as unknown, and is written again once the node has its state.

**Test.** `FeatureLevelFileTest.damagedDigitIsIgnoredAndRepaired`.
