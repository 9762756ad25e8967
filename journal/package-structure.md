# Packages by concern

## Problem

`log.state` had 115 classes, `dataflow.routing` 40 and `sql` 58, each in one package, and `WindowTable` had 1,198 lines. Nothing showed which class
belonged to which concern, and any class could call any other. But one package also had a merit: the compiler kept the state machine's mutators from all other code.

## Options

| Option | Result |
|---|---|
| Keep one package each | Keeps the compiler's protection, and the problem |
| Subpackages without cycles | **Chosen.** It took about a dozen inverted dependencies. About 300, 400 and 170 declarations became public |
| Divide `log.state.window` into windows, outputs and segments | Not done. `OutputProgress` owns the segment logs, and they call back into it, so the packages would form a cycle. It keeps about 30 classes |
| Annotate each mutator that became public | Not built. A new mutator without the annotation would be unprotected |
| Allow only methods with a query's name from outside `log.state` | **Chosen**, in `ArchitectureTest`. A new mutator is refused by default. It trusts names: a mutator called `getX` would pass |

`WindowTable` keeps the public queries. Its mutators moved into six classes of the top package, so they stay package-private.

## Check

Fourteen simulator seeds, at least one of each seed range, wrote the same log byte for byte before and after the moves, the split and the renames. `PlantedBug` names classes and methods
in strings, so the compiler does not notice a move: run `PlantedBugTest` after one.
