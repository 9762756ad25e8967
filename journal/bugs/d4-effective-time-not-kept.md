# D4: windows after an acknowledged effective time had the old definition

**Found by** the independent dataflow tester, with a second change before the first took effect, and with a repeated statement.

**Cause.** A change cancelled every scheduled version, even if its own switch came later. A statement that changed nothing answered with the present time.

**Fix.** `CatalogSwitch` searches the intervals between scheduled versions, and cancels only those that would start at or after its switch. The response covers every definition that the script names.

**Test.** `CatalogModelTest`, and `ReplaceViewIT.repeatedReplacementNamesTheScheduledSwitch`.

**Cost.** A view can hold several scheduled versions.
