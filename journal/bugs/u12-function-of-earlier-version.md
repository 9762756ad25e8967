# U12: a replaced function did not reach a view that had stopped calling it

The sequencer gave the waiting windows only the functions that the view's latest definition called, because only a call showed their types.

**Fix.** The catalog stores each function's types, and the sequencer takes the functions from there. Equality ignores the types, so that a function of an earlier release is not "replaced" by its own statement.

The test that was expected to fail also failed for a second reason: its catalog named a jar that was not stored, and was refused.
