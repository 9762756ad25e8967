# A token with `"keys": {}` read every row

**Found by** a review of the stated limits. `{seller_id: undefined}` serializes to `{}`, so a bug in the signing application showed one customer the rows of all.

**Cause.** The widest right was the empty claim.

**Fix.** Empty `keys` get 401. All rows need `"all_rows": true`. Empty `keys` may accompany it, so that one token works on both releases during an upgrade.

**Test.** `SignedTokenTest.refusesInvalidClaims`.

**Cost.** Tokens for all rows need the new claim. If only one of several keys is undefined, a node still cannot notice it.
